# A restore to a replayed epoch forgot the replay

**Fixed,** wherever the log still has the close of that epoch or begins just after it.

An independent test of restores went back to the last epoch of a replayed history. The new cluster took a close without
a time, and jumped to the present for good.

**Cause.** Whether history is being replayed was kept from the last close in the log, though that close was taken back.
A salvage that reopens an epoch had the same mistake.

**Fix.** Both look in the log for how things stood when the reopened epoch was open.

**Left.** A snapshot says only how its last close was made. If a backup begins between the close that ends a replay and
that epoch's announcement, its own epoch is restored as not replaying. To record it for each epoch needs a new format.

**Tests.** `test_a_restored_cluster_is_replaying_if_the_restored_epoch_was_replayed`.
