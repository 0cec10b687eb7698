# A salvage kept a bookmark beyond a missing batch

**Fixed.**

An independent test of salvage damaged the third of five batches. The producer's bookmark still said five, so it never
sent that batch again.

**Cause.** A bookmark is in the log, and survives when a batch's fragments do not.

**Fix.** The salvage replays the log up to the first missing batch, and gives producers the bookmarks of that moment. If
the log begins later, it refuses, unless it is given `--keep-bookmarks`. The bookmarks of `load` and `replay` stay,
since they also guard the later batches that are kept against being sent twice, and those commands find missing batches
by themselves.

**Not chosen.** To delete a doubtful bookmark would send its producer back to the beginning.

**Tests.** `a_bookmark_is_put_back_to_before_a_missing_batch_or_else_the_salvage_is_refused` and
`test_after_a_salvage_producers_and_loads_resume_from_before_the_missing_batch`.
