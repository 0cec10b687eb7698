# Only one replica runs, though every node is ready

**Partly fixed.** What is left takes a fault that keeps coming back, or too few nodes that are not damped.

**How it showed,** on six real nodes with two replicas, in a check from outside. A node that had failed before was
paused, which stopped its replica. Nine seconds after it was ready again, a follower of the other replica was killed,
and announcements stalled for 1.2 s. Other such losses cost 0.1 s. No answer was wrong.

**The cause.** Flap damping keeps workers off a node that has failed several times, and a replica of three cannot run
without it. `/readyz` speaks only of a node's data.

**The fix.** Damping is there to keep a node from stalling announcements again and again, which it cannot do while
another replica runs without it. So if one replica needs no damped node, each of the others takes as few as it needs to
run, once they have been sound for 2.5 s.

**The tests** are `a_follower_that_fails_soon_after_another_has_returned_stalls_only_its_own_replica`, and the two with
`flap` in their names that follow it. In those, a node that fails twelve times delays no epoch by a second, and two that
fail together are still left out.

**A first version** counted a damped node as sound once it was a member. So a node in each replica, failing in turn, let
each other in for ever. With saves that took longer than either stayed up, no checkpoint was sealed in 240 s, and epochs
came up to 60 s late. A replica must now have enough nodes that are not damped. The longest gap between checkpoints in
those stories is then 65 to 110 s, against 30 to 76 s with no such rule at all. The test is
`nodes_of_both_replicas_that_flap_in_turn_do_not_prevent_every_checkpoint`.

**The cost.** A node that flaps now costs its replica a restore and two generations each time, which can raise
`TidewaterFlapping`. A checkpoint that this replica was saving is begun again by the other. No format changes.

**If every replica needed a damped node,** one replica still ran on the rest until the shortest wait was over. We had
thought that no rule could do better, but that holds only for fixed homes. The single replica now shrinks to a home's
worth of its steadiest nodes, and the rest make up the others with the damped ones. Nodes that fail together again then
stop only those. The tests are `after_nodes_of_both_replicas_have_flapped_together_both_replicas_run` and the one after
it. The cost is one more pause for a restore, when the nodes go back to their own homes.

With over two replicas, the nodes were at first dealt out by rank, which changed as each replica started. One replica
then took the nodes of the next, or two of 270,000 random layouts started and stopped one for ever. Now those that run
are counted first. The test is `however_many_replicas_are_regrouped_each_is_started_once`.

**What is left.** If too few nodes are steady to make up one replica, a single one runs until a wait is over. To take
the others back would stall announcements whenever they failed together again.

**A node that was dropped for being slow,** for lossy links or for reaching too few disks still waited 40 s, and then
five minutes. It may now make up a second replica once it has been sound for 5 s. Those faults show only while it has
workers, so it can be taken back while it still has them, and each try costs that replica a restore. The wait therefore
doubles, up to 40 s. Nothing keeps such a replica from being chosen to save, but one that falls behind is not chosen.
The tests are `soon_after_a_lossy_node_is_mended_both_replicas_run` and
`a_standby_whose_fault_lasts_delays_no_epoch_and_no_checkpoint`.
