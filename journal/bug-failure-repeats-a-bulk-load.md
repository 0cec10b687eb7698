# A failure during a bulk load repeats all of it

**Open.** No fix has been tried.

**How it shows.** Three nodes load 30M links as one epoch, and one is killed just before its checkpoint is sealed. The
announcement comes 36 to 49 s later. That grows with the load, without bound.

**The cause.** A checkpoint is of a complete epoch, and nothing else outlives a generation. So the two sound nodes
compute everything again.

**The test** is [`failure_repeats_a_bulk_load.py`](../reproductions/open/failure_repeats_a_bulk_load.py). A fast machine
passes it.

**The fix to try.** Only a checkpoint inside an epoch bounds this: stop feeding at a batch, let the dataflow come to
rest, and save. Operators would have to save what they hold for the unfinished epoch, which is more than their keyed
state. A limit on an epoch's size is simpler, but would break `bench` and `salvage`, which both need one large epoch 0.
