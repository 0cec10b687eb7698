# A long replay stops saving if the replica that saves is retired

**Fixed.** It was a gap in [the saves during a replay](restore-reports-success-before-its-replay.md).

**Found by** an independent test of recovery.

**How it shows.** An archive of 60 s is restored to four nodes with two replicas. A node of the first replica is down
for 5 s. The pending cut jumps from epoch 129 to the end, at 951. Nothing is saved in 47 s, and a restart of all nodes
then replays from epoch 0. The digest is right. If the node is in the other replica, the restart goes on from epoch 185.

**Cause.** Only the first generation is given cuts, and `replay_cuts` passes them on only to one that replaces it. A
broken replica that has no spare is retired, so its successor replaces nothing.

**Fix.** Before the leader retires a replica that has such cuts, it withdraws the pending one, and starts a sound replica
again with them all. It does not if that one has passed them all, since it is then about to serve. No format changes.

**Cost.** The sound replica goes back to the last save. If it is broken too at that moment, it inherits nothing.

**Test.** `a_very_long_replay_keeps_its_cuts_if_the_replica_that_saves_is_retired`. It replaces the story that was expected
to fail, in which the other replica had finished its tiny replay, and needed no cuts. The workers are now held, and the
assertions are the same. It fails without the fix. We have not repeated the restore on real processes.
