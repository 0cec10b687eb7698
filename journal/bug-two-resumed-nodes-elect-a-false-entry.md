# Two resumed nodes get a false entry elected while its keeper restarts

**Open.**

**How it showed,** in the ledger's simulated world only. A leader of five committed with a follower and a third node,
the keeper, which lost power before it learned of that. The leader and the follower were put back with their memory. The
leader gave the follower a false entry, and died. The other four all reached each other, and the two that had neither
entry elected the follower, in 20 runs of 20. If the keeper stayed up, nothing was lost in 40.

**The cause.** The keeper's restart wipes out the stamps that would expose the follower, so three of five have failed at
once. The voters see two entries in one place, each on one node, and neither known to have committed.

**Why it is open.** The voters see the same if only the leader was resumed, the keeper took the false entry, and
neither entry committed. There, promise 5 obliges them to elect one of the two. They also see the same with the roles of
the keeper and the follower exchanged, if both restart, so no choice is always right. Preferring the node that has
restarted would mend only this story. We have not tried that. Nodes that can read a VMClock device stop first.

**The test** is `known_bug_two_resumed_nodes_get_a_false_entry_elected_while_its_keeper_restarts`.
