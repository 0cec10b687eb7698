# `salvage` picks one of two histories, and reports nothing missing

**Fixed.**

Two nodes acknowledged a batch. One went down, and the other was put back from a copy and carried on with the third.
Given both histories' folders, `salvage` dropped the batch and vouched for 29 later epochs.

**Cause.** It took the log that ended last, and never compared it with the others.

**Fix.** Every log is compared with the chosen one: by the logs' hashes where both have the entries, and by the terms
and batch ids in its snapshot where it has trimmed them.

- If one knows of a commit that the other lacks, `salvage` refuses. It names the folders on each side, and the epoch to
  resend from whichever is chosen.
- If one only ends in batches or closes that the other lacks, that may be a deposed leader's tail, or input that was
  acknowledged in another history. Nothing tells which, so the report vouches only for the epochs before it.
- The chosen log is now the latest of those that hold the latest known commit. In Raft a log can end in a later term and
  yet lack it, and that must not pass for a second history.

**Test.** `two_histories_are_refused_and_either_alone_is_salvaged` and
`a_batch_at_the_end_of_another_history_is_reported_though_its_commit_is_not_known`, each with and without snapshots.

**Cost.** Every surviving log is replayed, not one. A leader that was deposed long ago, and never came back, makes the
report ask for more to be resent than is needed.

A folder that is left out cannot be compared, so the next report knows nothing of the other history. The refusal says
so.
