# Faults that land in checkpoints make each recovery longer than the last

**Fixed.**

Under a load that the cluster keeps up with, one node was restarted during every checkpoint. On four cores the
recoveries took 9.7, 15.5, 24.8 and 44.1 s.

**Cause.** A new generation drops the unfinished checkpoint, and input was taken as usual meanwhile. Admission counted
unannounced epochs, but not unsaved ones.

**Fix.** Once the cluster is behind with 10 s of unsaved work, input and the timer
[wait for the checkpoint](../../crates/cluster/README.md#a-bound-on-the-replay) (`cluster/src/checkpoint/unsaved.rs`).
What shaped the rule:

- Input waits only for a checkpoint whose epoch has closed, so it
  [cannot deadlock](tight-disks-stall-an-epoch-for-good.md). A batch that a vote names waits like any other. To
  exempt it would exempt all of `bench` and `replay`, whose votes leave with their batches.
- Only work that the cluster is behind with counts. At 60% of its capacity, a steady cluster has over 10 s unsaved by
  the end of an ordinary save.
- A cut at the open epoch would let one more epoch in with each fault. So a generation that starts during the wait cuts
  at the last closed one, which it must replay in any case.
- At first each node went only by its own timings. After a few restarts the leader had none, and let input in again. So
  the generation's plan records the wait.
- At first any epoch that closed before the last was computed counted. Over long links epochs overlap though the cluster
  keeps up, and with slow saves a third of such input was refused. Now it must have waited a second:
  `nor_if_the_links_are_so_long_that_epochs_overlap`. A cluster that lags steadily by more than that is taken to be
  behind.
- A node that returned after the replay heard of no progress, so its 15 s never began, and it refused input for as long
  as the save took. Until it hears, it now takes the replay to be over.

**Tests.** `faults_that_land_in_every_checkpoint_stop_making_recoveries_longer`, which asserts that the unsaved input
and the open epoch stop growing. Beside it, in `cluster/tests/stories/unsaved_work.rs`, steady input is never refused,
no close is held, and input goes on if no checkpoint can be sealed. In the first reproduction, 18 recoveries in 200 s
now took 0.8 to 21 s, with a median of 9.

**Cost.** After a long replay, input is refused until the checkpoint is sealed: for the rest of the replay, and up to 15
s more. The ledger has a new request and a generation's plan a new field. If a save takes longer than that even when it
is urgent, nothing bounds the replay, and `status` says so.
