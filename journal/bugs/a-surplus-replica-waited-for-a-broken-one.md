# A crash soon after `set-replicas 1` held up `remove-node` for five minutes

**Fixed.**

**Found by** an independent test of the operator's tools.

**Cause.** The broken first replica wanted every node, and so waited for the surplus one to stop. That stop waited for
every other replica to keep up, and the broken one never would.

**Fix.** No change waits for a broken replica to keep up. The removal now takes 4 s.

**Cost.** Announcements pause while the one replica restores, as they did after the five minutes.

**Test.** `a_surplus_replica_makes_way_for_one_that_has_broken_meanwhile`.
