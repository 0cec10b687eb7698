# Tracking the changes to keyed state

**Durability and recovery.** Append each change to a list, and turn the list into bits at the cut, so that an increment
costs what has changed and a change costs no extra cache miss.

## The problem

An increment holds the entries that have changed since the last cut, so every map must know which those are. The hard
case is the directory of the rings job. At scale 1, each worker has 780,000 entries of 12 bytes in it, and we allowed
for 1% of them to change in an epoch. Each access already costs four cache misses.

## The design

- **Two bits for each entry** say whether it has changed, and whether it is new. A removed key is kept only if it was
  not new. At a cut the first set of bits becomes the set of entries to save, so increments use the same pre-images as
  full saves do.
- **A large value logs its own operations.** The map turns the log on at the value's first change after a cut. The log
  carries a hash of its state, key and cut, so a value that the job has moved to another key is saved whole.
- **Each section of a chunk is labelled with its segment,** and a restore goes by the label. A build that hashes keys
  differently can therefore restore a chain. Its maps notice that the labels are not theirs, and refuse to extend it.
- **The changes of a dropped cut are not merged back.** The next save is a full one.

## What a change costs

`tracking 16 780000 7840`, an example of the dataflow crate, has 16 such maps and no job. Each version ran three times,
beside the other, on a machine whose 32 cores had a load of 50 to 60. So all times are high. Within a run, epochs with
and without tracking alternate, and the table gives the differences of their medians.

| Nanoseconds | Untracked | Extra, if the bits are set at once | Extra, with a list first |
|---|--:|--:|--:|
| Update | 165 to 288 | 70, 94, 94 | **14, 30, 12** |
| Insertion | 193 to 336 | 39, 57, 45 | **26, 38, 24** |
| Removal | 353 to 805 | 150, 202, 171 | **107, 125, 46** |
| Making the cut, for each change | | 37, 39, 43 | 35, 34, 57 |

We had guessed that setting a bit would be nearly free, since nothing waits for it. It cost a third as much as the
update itself. With the list, a worker's epoch of 7,840 changes pays 0.6 to 0.7 ms in all, and without it 0.9 to 1.2 ms.
We do not know why a removal still pays so much more than an update.

The first version's cut looked up every removed key, to see whether it had been added again. The second keeps seven bits
of each added key's hash, and looks up only the removed keys that match one. That about pays for setting the bits at the
cut. We did not time those two changes apart.

In the same runs, saving a change took 93 to 156 ns and 11.6 bytes. A full save took 17 to 27 ns and 12.1 bytes for
every key. So an epoch's increment has a hundredth of the bytes, and takes an eighteenth of the time. Restoring a change
took 390 to 470 ns, against 43 to 70 for a key of an image. Prefetching those keys is in the second version, and gained
a tenth at most.

## Memory

A counting allocator weighed one such map, which takes 16 MB, with and without tracking.

| Epochs since the cut | 1 | 2 | 10 | 120 | 3,000 |
|---|--:|--:|--:|--:|--:|
| Extra MB | 0.2 | 0.4 | 2.0 | 5.4 | 15.6 |

The last figure is the most that it can take, since by then nearly every key of the cut has been removed. Nothing is
tracked before an engine's first cut, or after `forget_changes`.

## In the rings job

These are from one run each of `checkpoint SHAPE 0.01 8 25 12 11`, an example of the rings crate. Each increment is one
epoch of 20,000 changes, with no images. Every digest was right.

| | `payments` | `identity` |
|---|--:|--:|
| A full save, MB | 276 | 198 |
| An increment, MB | 3.74 | 3.71 |
| Of that, the directory and its departures | 0.12 | 0.13 |
| CPU of an epoch, ms: untracked, and tracked | 148, 165 | 128, 147 |
| CPU of saving, ms: in full, and an increment | 419, 29 | 493, 45 |

The tracked epochs also include the blocks' logs of operations. The times of saving are noisy, because the example keeps
every chunk and so faults in fresh memory: at half the scale, an increment of `identity` took 3 ms.

## Whether the tests can fail

The property test runs 256 seeded lives of one worker against a plain model. We broke the code in six ways, one at a
time, and it caught each: no check of a log's stamp, a key saved as both removed and present, bits that do not follow a
removal, an increment from the wrong cut, events taken out of order, and a wrong fingerprint. The last also halted the
test on real processes, so that test does redo operations.

## What went wrong

- **A map that nothing locked between a restore and the next cut refused its increment,** because it had never begun to
  track. The property test found that at once. The engine now decides whether changes were tracked, and a map that
  missed a period has no changes in it.
- **Chunks of exactly the size asked for failed eight cluster tests.** Those ask for 256 bytes, and the old writer had
  always overshot to as much as 64 KiB. A chunk now is not full until it has 64 KiB or a quarter of the segments.
- **The new sizes exposed [an old bug in resizing](bugs/copies-for-a-resize-are-counted-twice.md).**
- **Operations were to be a field of `Packing`.** That would have broken every job that writes a `Packing` as a struct
  literal, so they are given to the `State`.
