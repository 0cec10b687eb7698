# Two full disks of five stopped all checkpoints

**Fixed.**

**How it showed.** Two small disks filled, and the other three had ample room. No checkpoint was ever taken again, while
input went on, so the two never got room back and one restart took 74 s.

**The cause.** The leader asked whether a checkpoint would fit if it were coded for all five nodes, which takes four
disks. A writer would have left out the full ones, but was never asked to try.

**The fix.** The leader takes the best of all the ways to leave out a minority. Full disks then count as failed ones do.

**The test.** `a_minority_of_full_disks_stops_no_checkpoint`, in the cluster's stories.

**The cost.** Such a checkpoint is coded less finely, as when those nodes are dead, and takes more room on the others.
