# A failure during a bulk load repeats all of it

**Open** for a producer that makes one large epoch, as `bench` and `replay` do. The default `load`
[no longer does](default-load-makes-a-recovery-late.md). The small fixes have been measured or argued against, below,
and only the job's half of the large one has been built.
[The bound on unsaved work](each-recovery-is-longer-than-the-last.md) acts only between epochs.

**How it shows.** Three nodes load 30M links as one epoch, and one is killed just before its checkpoint is sealed. The
announcement comes 36 to 49 s later. That grows with the load, without bound. With seven nodes on 32 cores it took
[15 s at scale 0.04, and 36 to 39 s at 0.1](../worst-recovery.md).

**The cause.** A checkpoint is of a complete epoch, and nothing else outlives a generation. So the two sound nodes
compute everything again.

**The test** is [`failure_repeats_a_bulk_load.py`](../../reproductions/open/failure_repeats_a_bulk_load.py). A fast
machine passes it.

**Where the time goes.** We ran the script's load on four cores, with assertions on, and read what held the epoch back
each second. It was taken in for 15 s, and computed for 41 s more after its close. After the kill, the answer was right,
and took 51 s:

| Step of the recovery | Seconds |
|---|--:|
| Starting a generation | 1 |
| Reading and feeding the batches, until the epoch is closed in the engine | 15 |
| From there to the loop | 6 |
| The loop, of over 100 iterations | 27 |
| Saving | 2 |

**Why no small fix will do.**

- **A checkpoint after each few batches** would spare at most the 15 s of feeding. That leaves 36 s here, and more for a
  larger load.
- **To split a large epoch into hidden ones** would use the checkpoints that there are. But a job sees its epochs: it
  may count them, keep windows of them, or emit something for each. So its answers would change, though the main job's
  would not.
- **Survivors that keep their state** cannot go on, nor spare the lost workers anything. Those need every record that
  they were sent in each iteration, in an order that gives the very records that they had sent. Nobody keeps the first,
  and the main job draws at random as it goes.

**The fix to try.** Only a checkpoint inside an epoch bounds this: stop feeding at a batch, let the dataflow come to
rest, and save. Operators would have to save what they hold for the unfinished epoch, which is more than their keyed
state. A limit on an epoch's size is simpler, but would break `bench` and `salvage`, which both need one large epoch 0.

**That limit was tried,** in `experiments/limit-on-one-epoch.patch`. An epoch took no more input than a recovery was
expected to repeat in time. The script's load was refused at 126 MB, or 7.4M links of 30M, and was still refused a
minute later. `bench` cannot close an epoch that lacks its rows, and nor can any producer whose epochs mean something.
So a late recovery after a rare failure became a load that never ends, with no failure at all. We took it out.

**Hidden slices were tried in the engine alone,** in `experiments/hidden-slices.patch`. It computes the rings of epoch 0
as 16 epochs of the engine, and saves each. Nobody can ask about those, so they need keep no history. These are single
runs of the script's load, with six workers on four cores of a busy machine, and assertions on. Every digest was right.

| Slices | Time | CPU | The most that a failure repeats | Peak memory |
|---|--:|--:|--:|--:|
| 1 | 13 s | 50 s | 13.2 s | 2.0 GiB |
| 16, with history | 61 s | 202 s | 7.8 s | 5.3 GiB |
| 16, without | 49 s | 179 s | 5.6 s | 2.4 GiB |
| The same, lost and restored after each | 99 s | 215 s | 7.6 s, with the restore | 3.6 GiB, with the checkpoint |

So memory is no obstacle, as we had feared. **But slices alone make the stall longer.** They repeat less, but the epoch
waits for all that are left, which take 3.6 times the work. Input would have to be slowed to their pace, so every such
load would take that much longer, with no failure. We did not build the cluster's half: a cut at a batch in the ledger,
backups and salvage, an offset between the engine's epochs and the clients' in every read, and one feed and one set of
alerts for all the slices. It would serve only `links`, since other inputs' rows do not commute.

**What a checkpoint inside an epoch would take.**

1. Operators may now keep anything outside keyed state for as long as they hold a capability, and the main job keeps the
   open epoch's rows and its loops' messages so. Each would need a way to save and restore that, which changes the
   contract of every job.
2. Much of a load's work comes after its close, inside the loops. So a cut at a batch is not enough: it needs one at an
   iteration, with the frontiers, the capabilities and the records in flight.
3. The ledger's cut, the feeder's cursor, the digest so far and the salvage all name whole epochs.

**To have `bench` and `replay` load in several epochs** was not tried. It would shift the number of every later epoch,
and a workload's digests are checked by those numbers.

Short of that, two replicas hide the failure of either, and a load in several epochs is
[saved as it goes](failure-after-a-load-in-several-epochs.md).
