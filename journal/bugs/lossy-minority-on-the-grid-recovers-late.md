# On the grid, recovery from a lossy minority of nearly half could take over 30 s

**Fixed.**

**How it showed,** in the simulator, in one of 300 seeds of `--overload --sparse`, which keeps a small cluster to the
grid of one of over 128. Seven of 16 machines were left lossy, the leader among them. Five sound nodes did not hear the
leader, which kept a bare majority and began a generation every 2 s, each without one more node that could not reach the
rest. That seed, 88000102, now recovers in 11 s. It has not been seen on real processes.

**The test** is `on_the_grid_recovery_from_a_lossy_minority_of_nearly_half_takes_under_30_s`, a story that
sets such a fault up directly. Seven of 16 nodes, the leader among them, lose a third of their packets, and four of the
nine sound ones do not hear them at all. It matters which nodes those are, so the test tries one choice after another.
Before the fix, this is how long it was until the sound nodes had announced an epoch, for 200 choices:

| | Median | Longest | Over 30 s |
|---|--:|--:|--:|
| As in the test | 9 s | 51 s | 4 |
| Without the grid | 8 s | 14 s | 0 |
| On the grid, with the same loss and no link cut | 9 s | 22 s | 0 |

**The cause.** A lossy node won an election, and heard only some of the sound nodes. It resigned only if it was among
the nodes to drop, and no choice among those that it heard left a majority. The sound nodes that heard it should have
asked for another leader. But they tried only their links to the nodes that it reached, so most of the time they did not
know that they had a better majority.

**The fix.** A node with a lossy link probes all its neighbours, whether the leader reaches them or not. And a leader
resigns once several nodes have a poor link to it, and reach a majority at far less loss than it does. Several is two,
or an eighth of a large cluster. Over 1,000 choices the median is still 9 s, and the longest is 20.

**What did less.** The probes alone left 2 of 300 over 30 s. To hold the leader against the cluster's usual loss, of
which it hears too little, left 1 of 700. To have lossy nodes stand last before their links stall took the
longest from 20 s to 17, and was left out.

**The cost.** While a node has a lossy link, it sends each dead neighbour a small probe every second.
