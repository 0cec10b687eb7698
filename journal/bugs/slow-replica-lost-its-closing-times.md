# A restarted replica lost its closing times, and halted the job

**Fixed.**

**How it showed.** An independent test of recovery restarted one node of a cluster with two replicas, after a quiet
spell in which a sighting lapsed. The job halted, and named two equal digests as different.

**Cause.** The ledger kept old epochs for the slower replica, but not their times. The replica took them for epochs that
never had one.

**Fix.** Such a replica now starts again from the newest checkpoint. Keeping the times for longer would spare that
restart, but would change what a logged command does. The message now says when only earlier epochs differ.

**Test.** `a_replica_that_is_behind_the_kept_closing_times_starts_again_and_halts_nothing`.
