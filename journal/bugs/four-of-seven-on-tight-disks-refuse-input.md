# Four nodes of seven on tight disks went on refusing input

**Fixed.**

**Found by** the simulator. In `cargo xtask sim cluster --tight-disks --seed 940172`, the four nodes that remained
announced every epoch. But they sealed no checkpoint after epoch 7, and still refused input for want of disk 30 s after
the faults. Nothing was lost. It was one seed in about 9,800.

**The likely cause.** A full save was planned while all nodes were up. The generation that took it over among four saved
in full too, though only an increment fitted there. Other changes have made the seed pass, so the test is now a story of
that course.

**The fix that we tried** has one command plan every checkpoint, and the leader choose the kind afresh each time. The
story then passes. But `links_that_all_slow_down_at_once_cause_no_election` then failed for one seed of eight, for a
reason that we did not find, so it is not merged.

**Fix.** Where only an increment fits, the next generation does not take over a full save. The leader then plans an
increment as it always does, and has that cut earlier if no close comes.

**Cost.** That takes one more generation, and so one more replay. In the story the epoch is saved 5.5 s after the
failure.

**Test.** `four_nodes_of_seven_do_not_take_over_a_full_save_that_no_longer_fits`. It also checks that input is taken
again.
