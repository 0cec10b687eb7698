# Faults that land in checkpoints make each recovery longer than the last

**Open.** No fix has been tried.

**How it shows.** Under a load that the cluster keeps up with, one node is restarted during every checkpoint. Recoveries
took 5 to 9 s at first, and at worst 20, 30 and 36 s in three runs.

**The cause.** A new generation drops the unfinished checkpoint, and input is taken as usual meanwhile. Admission
(`cluster/src/admission.rs`) counts unannounced epochs, but not unsaved ones, so nothing bounds what the next recovery
must replay.

**The test** is
[`each_recovery_is_longer_than_the_last.py`](../reproductions/open/each_recovery_is_longer_than_the_last.py). A fast
machine passes it.

**The fix to try.** Refuse input while the estimated replay since the last checkpoint is over a share of the 30 s, and
make that checkpoint urgent. Promise 4 allows it. The refusal must not
[keep the cut's epoch from closing](bug-tight-disks-stall-an-epoch-for-good.md). The script counts refused input as a
stall, so it would have to give way to a test that the growth ends.
