# A long replay stops saving if the replica that saves is retired

**Open.** It is a gap in [the saves during a replay](restore-reports-success-before-its-replay.md), which no release
had.

**Found by** an independent test of recovery.

**How it shows.** An archive of 60 s is restored to four nodes with two replicas. A node of the first replica is down
for 5 s. The pending cut jumps from epoch 129 to the end, at 951. Nothing is saved in 47 s, and a restart of all nodes
then replays from epoch 0. The digest is right. If the node is in the other replica, the restart goes on from epoch 185.

**Cause.** Only the first generation is given cuts, and `replay_cuts` passes them on only to one that replaces it. A
broken replica that has no spare is retired, so its successor replaces nothing.

**Not tried.** To inherit every cut of an ended generation is not enough. By then the other replica has a checkpoint
pending, and the ledger takes no list of cuts while one is. That checkpoint would have to be withdrawn in favour of a
replica that is further behind. Giving both replicas the cuts would be better, but an epoch's record names only one
generation, so that changes the stored format.

**Test.** `known_bug_a_very_long_replay_loses_its_cuts_if_the_replica_that_saves_is_retired`. Its control is
`a_very_long_replay_keeps_its_cuts_if_the_other_replica_fails`.
