# Four nodes of seven on tight disks went on refusing input

**Open.** In `cargo xtask sim cluster --tight-disks --seed 940172`, the four nodes that remained announced every epoch.
But they sealed no checkpoint after epoch 7, and still refused input for want of disk 30 s after the faults. Nothing was
lost. It was one seed in about 9,800.

**The likely cause.** A full save was planned while all nodes were up. The generation that took it over among four saved
in full too, though only an increment fitted there. Other changes have made the seed pass, so the test is now a story of
that course.

**The fix that we tried** has one command plan every checkpoint, and the leader choose the kind afresh each time. The
story then passes. But `links_that_all_slow_down_at_once_cause_no_election` then failed for one seed of eight, for a
reason that we did not find, so it is not merged.

**Test.** `known_bug_four_nodes_of_seven_on_tight_disks_can_go_on_refusing_input`
