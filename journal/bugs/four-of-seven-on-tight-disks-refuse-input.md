# Four nodes of seven on tight disks went on refusing input

**Open.** In `cargo xtask sim cluster --tight-disks --seed 940172`, the four nodes that remained announced every epoch.
But they sealed no checkpoint after epoch 7, and still refused input for want of disk 30 s after the faults. Nothing was
lost. It was one seed in about 9,800. The cause has not been found, and no fix has been tried.

**Test.** `known_bug_four_nodes_of_seven_on_tight_disks_can_go_on_refusing_input`
