# A rolling upgrade that had turned back still looked ready

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** The new build lost its nodes, and the old one took over again. Those nodes came back with the new
program, and said that they were ready. Whoever went by `/readyz` alone then restarted the rest, and no node was left
that could compute.

**Cause.** Only `status` said that the rollout had turned round.

**Fix.** A node that is started with the build that has been turned back is not ready, until that build is asked for
again. One that was running already stays ready, so an operator who goes back can still wait for every node. The same
now stops a script whose new build has failed its trial.

**Cost.** On the way back, a node of the new build that crashes stays unready until it is given the old program.

**Test.** `a_node_that_is_started_with_a_build_that_was_turned_back_is_not_ready_until_that_is_asked_for_again`.
