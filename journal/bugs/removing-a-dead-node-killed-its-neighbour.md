# Removing a dead node had its neighbour killed for memory at every start

**Fixed.**

**Found by** an independent test of the limits of memory.

**How it showed.** Six full nodes ran three replicas. One died, and was removed. Its replica then started on the one
node that was left in its zone.

**Cause.** The removal of a dead node was never checked for memory, though it shrinks the least home. The planner never
looked at memory.

**Fix.** A removal is refused if the homes that it leaves would be too small, and the refusal names `set-replicas`. And
the planner starts no replica on fewer nodes than hold the workers as they were last measured. It stops none for that.

**Not built.** The forecast could go by the replicas that run, so that the removal need not be refused. But then a batch
that is too large for the least home would fit by making that home unusable.

**Tests.** `a_dead_node_is_removed_only_once_every_replica_would_fit_without_it` and
`no_replica_starts_on_fewer_nodes_than_hold_the_state_and_none_is_stopped_for_that`.
