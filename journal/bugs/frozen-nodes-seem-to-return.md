# Frozen nodes seem to return when the rest grow busy

**Fixed.** After 63 of 128 simulated nodes froze, the leader gave them up, and then called them reachable again. Readers
asked them for fragments and waited, which added about 3 s to the recovery.

**Cause.** The leader adds slack to each lease while answers are slow. A restore makes them slow, and the new slack
reached back to leases that had already run out.

**Fix.** A lease that has run out is forgotten. Only an answer renews it.

**Test.** `frozen_nodes_do_not_seem_to_return_when_the_rest_grow_busy`
