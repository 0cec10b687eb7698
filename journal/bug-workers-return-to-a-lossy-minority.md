# Workers keep going back to a lossy minority, and recovery misses its 30 s

**Open.**

**How it showed.** `cargo xtask sim cluster --resize --resume --seed 720029` waits in vain for an announcement. All
links lose 2% of their packets, and three of the seven voters are left with lossy links, while four nodes are being
added. The leader stays in office, and no answer is wrong. But 13 generations begin in the 30 s. Three are on just the
four sound voters, and each of those is given up within 0.7 s, because one of them "cannot reach every other node". Seed
751039 with `--lossy` also misses the 30 s, and has not been looked into.

**Cause.** Not found, and no fix has been tried. Both seeds pass without the
[pings of a node that cannot stand](bug-removed-node-never-stops.md), but any packet changes the rest of a run. With
`--resize --resume --lossy`, 1 run of 170 failed with those pings and none of 160 without, which is too few to tell.

**Test.** `known_bug_a_bare_majority_on_lossy_links_can_take_over_30_s_to_drop_a_lossy_minority`.
