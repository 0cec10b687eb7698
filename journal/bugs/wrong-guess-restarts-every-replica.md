# A wrong guess restarts every replica

**Partly fixed.** While two replicas keep up, neither a late or lost batch nor the loss of the leader does.

**How it showed.** It was a known price of [starting early](../starting-early.md). In a story, the node that took an
epoch's last batch paused for 1.3 s, and all three replicas started again. No answer was wrong, but announcements waited
for a recovery that a second replica is there to hide.

**Cause.** Above 48 nodes every replica guessed, and all guess alike.

**Fix.** Of several replicas, one ignores the leader's forecasts, and starts only on what is logged. It is one without
the leader, and without any node that took input in the last epoch, if there is such a replica. Otherwise, and among
equals, it is the one that saves the checkpoints.

**Tests.** `a_last_batch_that_is_late_or_lost_leaves_one_replica_running`, and
`a_panic_on_a_batch_that_never_became_final_does_not_halt_the_job`, which needed no fix.

**Cost.** That replica ends each epoch's input later, by the time that the last batches take to store. Clients see that
only while the others are slow or down. [The latency guard](../latency-guard.md) needed no higher bound for it. We have
not measured it on real machines.

**The loss of the leader.** A new leader may drop entries that every replica has started on. So that one replica now
guesses nothing at all, for as long as another keeps up:
`a_leader_that_is_lost_as_it_closes_an_epoch_leaves_one_replica_running`. It ends each epoch's input later still, by a
commit. The guards on 128 and 250 machines hold with their bounds, also through the loss of a member.

**What failed.** We first had it never guess. The guard's worst epoch on 128 slow machines then took 305 ms, against a
bound of 300. While the other replica was away it took 561 ms, against 520.

**Still open.** A replica that clients are waiting for starts on what is logged, as a lone one does. And if every
replica has a member that takes input, the loss of that member can still stop all of them. Such nodes are among the
first to be made spares.
