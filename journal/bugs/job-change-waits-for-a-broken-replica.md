# A job change waited for good for a broken replica

**Fixed.**

The cluster grew during a job change, and then lost two nodes. Neither replica had enough of its home left, so the
first, which was broken, was to take over the nodes of the second, which was sound. The job change never ended.

**Cause.** A sound replica with a long replay is stopped only after a checkpoint. But the only one that a job change
allows was the broken replica's. If that checkpoint had been given up, the leader likewise looked only to the first
replica to repeat it.

**Fix.** While a job change waits for its checkpoint and any replica is broken, the planner's change is made at once, as
it is for a bulk load.

**Test.** `a_job_change_does_not_wait_for_a_broken_replica_that_waits_for_a_sound_ones_nodes`.

**Cost.** If the sound replica was the one that was saving, it may have to start again.
