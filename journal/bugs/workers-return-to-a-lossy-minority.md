# Workers keep going back to a lossy minority, and recovery misses its 30 s

**Fixed.**

**How it showed.** `cargo xtask sim cluster --resize --resume --seed 720029` waited in vain for an announcement. All
links lose 2% of their packets, and three of the seven voters are left with lossy links, while four nodes are being
added. The leader stays in office, and no answer is wrong. But 13 generations begin in the 30 s. Three are on just the
four sound voters, and each of those is given up within 0.7 s, because one of them "cannot reach every other node".

**Cause.** One of the nodes that were being added was lossy too, and had broken links to two sound voters. The planner
counted it among the nodes to do without, though it has no vote. That made four where three could be spared, so the poor
links were ignored, and whichever end of a broken link had no workers was kept out. Those were the sound nodes.

**Fix.** Only links between voters count in that choice. A member that is being removed still ends its generation if it
cannot reach another member.

**Tests.** `the_bad_links_of_a_node_that_is_not_a_voter_cost_the_majority_nothing`, and that seed, which now recovers in
7 s: `a_bare_majority_on_lossy_links_drops_a_lossy_minority_while_nodes_are_being_added`. Of 600 fresh seeds with
`--resize --resume --lossy`, one missed its 30 s before and none after. The slowest took 28.5 s both times, for
[another reason](lossy-node-that-is-leaving-keeps-its-workers.md). Seed 751039 with `--lossy`, which was once
reported here, already passed before the fix.

**Cost.** None.
