# A rollout turned round only once

**Fixed.**

**How it showed.** An independent test of upgrades crashed the one upgraded node of three, let the others turn round,
and began again. The next crash stopped all announcements, beside a whole replica of the old build.

**Cause.** A node never turned a rollout back to its build once it had seen the rollout go there. That was meant to keep
out a new build that an operator had left, and also kept out the old one.

**Fix.** From format 17 the ledger records which build a rollout first went to. Only the other build's nodes turn it
round, as often as needed.

**Cost.** A restarted node of the new build no longer takes over again if the operator has gone back.

**What is left.** A rollout that was called off stalls if the old build's nodes are lost. The only build left has been
rejected, so to let it announce could give wrong answers. No rule can end that stall: in the test, the only code on any
live machine computes wrong digests. Nor can it be refused beforehand, since an operator may reject a build when all
nodes but one run it. Starting a live node with the old program ends it, and `status` says so:
`a_rollout_that_was_called_off_goes_on_once_any_live_node_has_the_old_build_again`.
`known_bug_a_rollout_that_was_called_off_stalls_if_the_old_builds_last_node_is_lost` shows it.

**Test.** `a_rollout_turns_round_each_time_that_its_new_nodes_are_lost`.
