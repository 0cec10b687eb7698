# A job change whose checkpoint does not fit restarts the workers without rest

**Fixed.**

Seed 7332167 with `--releases --tight-disks`, at d53f762, started 52 generations in 52 s during a job change. Later a
resize stood at "copying data (5 blobs left)", and input was refused for over 30 s. Nothing was lost.

**Cause.** When the job change's checkpoint was given up for want of room, the ledger stopped every generation, and the
next planned it again at once. The leader rests between attempts only if the saver outlives the failure, so it never
did. The attempts, and the resize's refused copies, left unclaimed fragments: in the end 1.4 MB on each disk of 3.5 MB.
Those lived for a minute, [which was a bug of its own](refused-batches-hold-their-room.md), and held up the resize
and the input.

**Fix.** A generation that has given that checkpoint up goes on serving. The leader replaces it with the rests that it
takes after [any checkpoint that did not fit](state-outgrows-the-disks-unannounced.md).

**Test.** `a_job_change_whose_checkpoint_does_not_fit_rests_and_serves_until_the_disks_grow`, which saw 343 generations
in two minutes without the fix.

**Cost.** The log's `Abandon` no longer stops the generations during a job change, so all nodes must agree on that. If
the checkpoint failed for a passing reason, the change takes 5 or 15 s longer, and more if it fails again.

**Tried.** To leave every restart during a job change to the leader was simpler. But a member that cannot save then held
the change up for over 30 s, so the ledger still stops every replica when the saver's has stopped.
