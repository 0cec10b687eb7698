# Columns: flat arrays that the engine saves

**Progress and the engine.** Keep one bit and one old value for each element that changes, and save only the words that
differ, in byte planes.

## The problem

[Ghosts](fresh-rings.md) keep their graph in flat arrays, and nearly all of their time is cache misses in those. The
engine could save only hash maps. Segments got round that with large values that log their own operations, once to redo
and once to undo, and a restore then ran the algorithm. [The plan](shipping-ghosts.md) asked for an array that the
engine saves by itself, and feared increments of 150 to 250 bytes a change.

## The design

The first write to an element after a cut sets a bit and logs the old value. A rollback, a save under way and the next
increment all use that one log.

- **The log is in 128 parts,** one for each segment, so a save reads only the part that it needs. Nothing is sorted or
  hashed: the bits give the changed elements in order, and counting bits gives an old value's place among them.
- **A save copies, and then patches.** It takes under 56 KiB at each hold of the lock. It compares and packs without the
  lock, and needs a few times one segment's size for that.
- **An image is the changes from an empty column,** so there is one encoding and one reader, and zeros cost nothing.
- **Pages have 1,024 elements,** where the plan had 4,096. Gaps are counted within a segment, so the size of a page
  costs no bytes, and smaller ones spread a small column over more segments.
- **A column's first page is in a segment that its name and its worker choose.** At first it was always in segment 0, so
  the first two images saved every short column whole. With 512 simulated workers the first increment was two thirds of
  a full save and took 16 epochs, and the leader took the state for 60% larger than it was. It is now 8%, and takes
  five.
- **A column of over 2 MiB is a mapping of its own,** and grows by `mremap`. Going from 1 to 2 GiB took 0.4 ms. A `Vec`
  under mimalloc is copied. Reserving all 2^32 elements at the start would have been simpler, but takes 128 GiB of
  address space for one column, which `ulimit -v` or strict overcommit refuses. Those two were argued, and not measured.
- **Logs count towards the limit on undo logs.** Over it, they are dropped and the bits stay. The next increment then
  has whole elements, as in the second row below. An unfinished save keeps the log that it needs, which is not counted.

## The bytes of an increment

We ran the experiment of ghosts at scale 0.03 with 15 shards, hubs from 512 links and seed 731. After 30 epochs we
compared the vertices and lists of all its forests with those ten epochs later. Trees were left out. On `ordinary`, 5.3
vertices and 1.9 places in lists differed for each change, and on `payments` 2.9 and 2.1.

These are bytes and nanoseconds for each change, from one run on a busy machine. The time is that of packing and of zstd
at level 1. Only the chosen row's code was tuned. [The patch](../experiments/column-packings.patch) has them all.

| Packing | `ordinary`: packed | with LZ4 | with zstd | ns | `payments`, with zstd | An image, for each vertex |
|---|--:|--:|--:|--:|--:|--:|
| Index and whole element | 206 | 164 | 132 | 696 | 74 | 26.9 |
| Gaps, and whole elements in byte planes | 185 | 120 | 105 | 439 | 55 | 20.0 |
| Gaps, and changed words in rows | 79 | 58 | 45 | 388 | 22 | 22.4 |
| The same as varints | 50 | 48 | 42 | 273 | 20 | 22.2 |
| Changed words by field, bit-packed | 55 | 50 | 42 | 367 | 21 | 19.9 |
| XOR with the old words, in byte planes | 65 | 52 | 45 | 397 | 22 | 20.1 |
| **Changed words by field, in byte planes** | 65 | 49 | **41** | **265** | **20** | **20.1** |

Leaving out the words that did not change is nearly all of the gain, and the last five are close. Varints tie on
increments and are cheaper to compress, but their images are a tenth larger. XOR loses, since one slot's number says
nothing of the next, and a word that becomes zero is no longer cheap. An increment of a single epoch takes 61 bytes a
change on `ordinary`, since fewer writes fall on the same vertex.

## The time

`cargo run --release --example column -- 4000000 600000` has a worker's share of the vertices at scale 1. These are
nanoseconds in three runs of the `quick` profile, on a busy machine, with an allocator that keeps its memory.

| Step | ns |
|---|--:|
| A push | 2.6 to 2.8 |
| A prefetched random write, with no tracking | 11 to 14 |
| The same, to an element whose bit is set | 11 to 13 |
| The first write after a cut | 32 to 53 |
| Saving an element of an image, and restoring it | 25 to 28, and 23 to 27 |
| Saving a write, and restoring it | 53 to 65, and 50 to 55 |
| Rolling a write back | 8 to 10 |

Following a cut took about 20 µs. The longest wait for the lock during a save was 0.1 to 1.2 ms, and up to 6 ms with a
column of 2 GB. We did not separate the holder's work from its being descheduled.

## What we got wrong

- With the system allocator's defaults, the first runs had pushes of 66 to 97 ns, and some that stalled for 12 ms. We
  suspected growth, but no `mremap` took over 0.4 ms. The stalls went in later runs of the smaller column, and were most
  likely the virtual machine's first touch of its own memory.
- The save at first wrote its copies into fresh memory under the lock, and freed the last span's log there too.
- With the length of a column that ends in zeros left unsaved, the random test still passed. That case has its own test.

## What is left

A log takes about 200 bytes for each change on `ordinary`, five times its increment. The limit on undo logs is the size
of the compressed images, which for these arrays is about 80 MB a worker at scale 1. By that estimate it is reached
25 s after the sealed checkpoint, and a worker that survives a later fault is restored and not rolled back.
