# A backup that a job's rewrite restored had an empty output

**Fixed.**

An independent test of jobs backed up a job of streams just after a checkpoint, and restored it with a rewrite that has
collections. The restored epoch had no rows, with `200`.

**Cause.** Another build answered from the restored epoch on, even if the checkpoint covered that. A `predecessor` fills
the collections only at the first close.

**Fix.** Another build of a job with collections answers only for the epochs after the checkpoint.

**Cost.** If the checkpoint is of the restored epoch, such a build answers from the next one on.

**Tests.** `another_build_answers_from_restored_collections_only_once_it_has_computed_an_epoch`. The finder's script now
gets `410`.
