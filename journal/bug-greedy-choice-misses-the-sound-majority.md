# A greedy choice misses the sound majority, and leaves workers on lossy links

**Partly fixed.**

**How it showed.** In a story, seven links of three nodes in seven lost a fifth of their packets. The other four nodes
were a sound majority, but all seven still had workers after 200 s, and light epochs took up to 6 s. With the ids
shifted it did not happen. Of 30,000 random patterns, the planner missed the majority in 15 among seven nodes, and in 42
among nine.

**Cause.** [Both ways to choose the nodes to drop](bug-lossy-minority-stalls-every-epoch.md) are greedy. If neither left
a majority, nobody was dropped.

**Fix.** If both fail, the leader searches every choice of up to seven nodes. That is complete for clusters of up to 16.
It then missed no pattern in those, and the story's epochs took under a second.

**Test.** `a_sound_majority_is_found_where_no_greedy_choice_leaves_one`.

**Cost.** Up to 255 more passes over the bad links at each look, and only while no greedy choice leaves a majority.

**Still open.** With 8 lossy nodes of 17 it missed 10 of 4,000 patterns, and with 10 of 21 it missed 14:
`known_bug_a_sound_majority_can_be_missed_if_over_seven_nodes_must_be_dropped`. The smallest vertex cover is NP-hard, so
a larger bound would only move the limit.
