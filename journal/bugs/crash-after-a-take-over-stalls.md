# One crash after a take-over stalls beside a whole replica

**Fixed,** unless the old build is b7f5093d, whose nodes lack the rule.

An independent test of upgrades killed the only upgraded node of three. The other two computed every epoch, but might
not announce.

**Cause.** Nothing changed the current build when it could not be placed.

**Fix.** Once the build that took over has had no generation for four failure timeouts, the nodes of the other ask for
the rollout back, as an operator would. Their build goes on trial like any other. A node that has seen the rollout go to
its own build does not ask, so builds do not alternate.

**Test.** `the_old_build_announces_again_if_the_nodes_that_took_over_are_lost`.
