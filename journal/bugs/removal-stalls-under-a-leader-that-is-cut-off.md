# A removal did not end while its leader was cut off from a node that stays

**Fixed.**

**How it showed,** on real processes, in a check from outside. Five nodes were shrinking to three, one of which was
dead. The leader, which was being removed, was cut off from another. Input went on, but the removal did not end until
the link was mended, though three sound nodes were a majority of both sets.

**The cause.** A change moves on only when the leader reaches a majority of the new set. Until then only the old set
votes, and the leader had a majority of that, so nothing replaced it.

**The fix** is the [detour](node-cut-off-from-the-leader-serves-nothing.md), by which the node that is cut off
reaches the leader through a third. It costs nothing more here.

**The test** is `a_removal_ends_though_the_leader_is_leaving_and_cut_off_from_a_node_that_the_rest_need`.

**Not chosen.** Such a leader could resign. But it cannot tell a node that is cut off from one that is dead, and if most
of the new set were dead, each leader would resign in turn.
