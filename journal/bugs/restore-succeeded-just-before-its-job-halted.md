# A restore reported success just before its job halted

**Fixed.**

**How it showed.** In one run of the whole test suite, `form --from` said that a build which gives other digests had
restored a backup. The job halted 16 ms after the first node had called itself ready.

**Cause.** A member was ready once it had computed the announced epochs, whatever their digests. The halt takes a commit
more. And `form` believed any one ready member, even one that had become ready while it had no workers.

**Fix.** A member is ready only once its digests agree with the record, or the job has halted. `form` waits for every
member that answers.

**Cost.** With several replicas, a restore waits for the slowest, unless a checkpoint is saved first.

**Test.** `a_node_whose_replay_gives_other_digests_is_not_ready_before_the_job_has_halted`.
