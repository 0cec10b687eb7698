# An epoch that closes in format 15 has no time

**Fixed.**

An independent test of upgrades closed an epoch during the trial after edfac79, and a sighting that had lapsed in 2020
linked its pair. Another test got `closed_at: null` by closing epoch 0 just as a cluster formed.

**Cause.** Entries get a time only after the format has risen, and a new cluster begins in format 15 too.

**Fix.** A leader logs no close in format 15, and its sender repeats it. No node is ready meanwhile, unless the job has
halted.

**Tests.** `the_first_close_of_a_new_cluster_has_a_time` and
`a_leader_raises_the_format_only_once_its_build_has_passed_its_trial`.
