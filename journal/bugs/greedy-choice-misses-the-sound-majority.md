# A greedy choice misses the sound majority, and leaves workers on lossy links

**Fixed,** for every pattern that we have tried.

**How it showed.** In a story, seven links of three nodes in seven lost a fifth of their packets. The other four nodes
were a sound majority, but all seven still had workers after 200 s, and light epochs took up to 6 s. With the ids
shifted it did not happen. Of 30,000 random patterns, the planner missed the majority in 15 among seven nodes, and in 42
among nine.

**Cause.** [Both ways to choose the nodes to drop](lossy-minority-stalls-every-epoch.md) are greedy. If neither left
a majority, nobody was dropped.

**Fix.** If both fail, the leader searches (`cluster/src/placement/cover.rs`). The search was at first limited to seven
nodes, and so missed 10 of 4,000 patterns with 8 lossy nodes of 17, and 14 with 10 of 21. It is now limited by its work
instead, and does not branch on a node with one bad link. With the largest minority lossy, and 2 to 80 poor links for
each of those, it missed none of 45,080 random patterns among 17 to 301 nodes.

**The greedy choices were slow too.** They counted all links afresh for each node that they took, which came to about a
second with 1,000 nodes and 30,000 poor links. The leader does that several times a tick, on the thread that sends its
heartbeats. They now keep count, and the whole plan takes 5 ms.

**Tests.** `a_sound_majority_is_found_where_no_greedy_choice_leaves_one` and the three after it.

**Cost.** A search that finds nothing took up to 11 ms, and is repeated while the links stay as they are.

**Among 1,001 nodes the search gave up** on one pattern of 28, since it spent all its effort below an early mistake. A
local search now takes over from there. It keeps nodes in a fixed random order, each in exchange for at most one other.
Together they missed none of 6,400 patterns among 129 to 1,001 nodes. The test is
`a_sound_majority_is_found_among_hundreds_of_lossy_nodes`. The second search has the same bound on its tries as the
first, and runs only if that one gives up. The smallest vertex cover is NP-hard, so some pattern must defeat both.
