# Only one replica runs, though every node is ready

**Partly fixed.** What is left takes damped nodes in every replica, or one that was slow or badly connected.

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

**What is left.** If every replica needs a damped node, one replica runs on the rest until the shortest wait is over.
The test is `known_bug_after_nodes_of_both_replicas_have_flapped_together_only_one_replica_runs`. No rule can do better,
if a replica needs three quarters of its nodes and the future is unknown: taking those nodes back stalls announcements
whenever they fail together again, and leaving them out does so if another node fails first.

A node that was dropped for being slow, for lossy links or for reaching too few disks also waits as before. Those faults
show only while it has workers, so it would be taken back while it still had them. We have not tried that.
