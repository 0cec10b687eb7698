# A rollout back to an outdated build leaves nodes unable to start

**Fixed.**

The simulator found it with `--rollouts --seed 1202668`. A review of the tests found that its operator had then been
changed to give up such a build.

**Cause.** A request to go back could be logged just after the format had risen. The ledger kept a candidate that could
never start, and `status` asked for every node to be restarted with it.

**Fix.** A node that has seen the format rise past that build calls the rollout off. The simulated operator no longer
helps.

**Tests.** `a_late_request_to_go_back_is_called_off_once_the_format_has_risen` and
`a_rollout_back_to_a_build_that_the_format_has_passed_is_called_off`.
