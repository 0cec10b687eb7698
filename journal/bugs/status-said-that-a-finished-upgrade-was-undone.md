# `status` said that a finished upgrade was undone

**Partly fixed.**

**How it showed.** An independent test of the operator's tools stopped the new nodes of a rolling upgrade for 20 s. From
then on `status` said that the upgrade was undone, which sends an operator back to a program that cannot run the job.

**Cause.** The old build failed its trial for the way back, and that was recorded like the failure of a new build.

**Fix.** While the rollout's newcomer is the current build, `status` gives that failure as a step of the rollout: there
is no way back. The ledger forgets it when the upgrade has finished. Nodes of the old release still report it as before,
from their own copy of the ledger and by their own code. So the first script still sees it once in four times, when it
asks such a node. No attempt was made on that.

**Tests.** `a_way_back_that_fails_is_not_reported_as_an_upgrade_that_was_undone`.
