# A restore to a replayed epoch forgot the replay

**Fixed.**

An independent test of restores went back to the last epoch of a replayed history. The new cluster took a close without
a time, and jumped to the present for good.

**Cause.** Whether history is being replayed was kept from the last close in the log, though that close was taken back.
A salvage that reopens an epoch had the same mistake.

**Fix.** Both look in the log for how things stood when the reopened epoch was open.

That missed a backup which began between the close that ended a replay and that epoch's announcement. So from format 17
the state records which closes began or ended a replay.

**Cost.** Eight bytes for each such close that is retained.

**Tests.** `a_backup_that_begins_as_a_replay_ends_is_restored_as_replaying` and
`test_a_restored_cluster_is_replaying_if_the_restored_epoch_was_replayed`.
