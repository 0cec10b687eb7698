# A failure during a bulk load repeats all of it

**Open.** No fix has been tried. [The bound on unsaved work](bug-each-recovery-is-longer-than-the-last.md) acts only
between epochs.

**How it shows.** Three nodes load 30M links as one epoch, and one is killed just before its checkpoint is sealed. The
announcement comes 36 to 49 s later. That grows with the load, without bound. With seven nodes on 32 cores it took
[15 s at scale 0.04, and 36 to 39 s at 0.1](worst-recovery.md).

**The cause.** A checkpoint is of a complete epoch, and nothing else outlives a generation. So the two sound nodes
compute everything again.

**The test** is [`failure_repeats_a_bulk_load.py`](../reproductions/open/failure_repeats_a_bulk_load.py). A fast machine
passes it.

**The fix to try.** Only a checkpoint inside an epoch bounds this: stop feeding at a batch, let the dataflow come to
rest, and save. Operators would have to save what they hold for the unfinished epoch, which is more than their keyed
state. A limit on an epoch's size is simpler, but would break `bench` and `salvage`, which both need one large epoch 0.

**What it would take.**

1. Operators may now keep anything outside keyed state for as long as they hold a capability, and the main job keeps the
   open epoch's rows and its loops' messages so. Each would need a way to save and restore that, which changes the
   contract of every job.
2. Much of a load's work comes after its close, inside the loops. So a cut at a batch is not enough: it needs one at an
   iteration, with the frontiers, the capabilities and the records in flight.
3. The ledger's cut, the feeder's cursor, the digest so far and the salvage all name whole epochs.

Short of that, two replicas hide the failure of either, and a load in several epochs is
[saved as it goes](bug-failure-after-a-load-in-several-epochs.md).
