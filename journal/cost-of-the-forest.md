# What the forests cost, and their longest repairs

**The rings job.** A large tree that loses its root now takes another, which removes the longest repairs. Fetching in
bursts makes a middle about 15% cheaper and leaves the top as it was, so the aim of half is missed. No build profile
gains anything.

## The problem

On 128 machines a middle took 270 to 530 ms of an epoch, and the top 130 to 490. We profiled the job alone, in
[a variant](../experiments/rings/cost-by-role.patch) of the example `measure` that has mimalloc and undo logs, and
starts `perf` after a warm-up. Each sample went to the top, a middle or a shard by its stack. Figures are nanoseconds of
CPU for each change of the input, over all workers of a role.

Most of the time is cache misses. On this machine a read that depends on the last takes 170 to 470 ns, and one of 32
that are fetched together takes 4 to 15. The job also runs about 18,600 instructions a change, and a fifth of those are
in the forest and the graph.

A middle's repair was only a seventh of its time. Telling its labels their verdicts was nearly half, since it walked
trees of two or three vertices one at a time.

## The longest repairs

We listed each repair that cut more than 1,500 vertices off one tree, on seed 58611 at scale 0.1 with 64 workers. **In
all of the largest, the root was left with five vertices or fewer.** A tree that grows by merges keeps the root of its
first few vertices, so all the rest hangs from one or two links.

An orphan can be a root as it is, since ranks rise below it. So
[a repair now begins](../crates/rings/src/forest/roots.rs) by measuring the pieces of a large tree, up to 1,024 vertices
each. If the root's is small and an orphan's is not, that orphan becomes the root, and the small piece is cut off. These
are epochs 6 to 40, from one run of each.

| Cuts of over 1,500 vertices | Before | After |
|---|--:|--:|
| The largest on a shard, vertices | 37,139 | 3,611 |
| How many in the middles | 53 | 8 |
| How many at the top | 45 | 0 |

At scale 1 the shards' would have been ten times as large, in one epoch of twenty. The mean CPU is the same within 3%. A
cut that leaves the root over 1,024 vertices still costs all that it cuts off. We saw large ones only in the first four
epochs after a load.

We tried to learn whether [heirs](../crates/rings/src/forest/heirs.rs) are still needed beside this. At scale 0.07 with
80 workers, the middles placed at most 137k vertices in an epoch with neither, and 116k or 117k with either or both. But
that run had no storm of verdicts even with neither, so it shows too little, and both stay.

The next longest step was the scan of a whole shard for a tree's smallest id, once all 64 that it kept had left. Seed
17432 had three in 45 epochs. A huge tree now looks for more when fewer than 16 are left, by a scan that is spread over
16 epochs. That takes 6 ns a change on this seed.

Some arrays with an entry for each slot were `Vec`s, which are copied when they double. They now grow as columns do.
That was argued, and not measured.

## The constants

Each row is one pair of runs side by side, on a very busy machine, so a tenth is within the noise.

| Change | What it gained |
|---|---|
| Many trees are walked together, and a repair's queues are fetched 64 at a time | A middle went from 673 to 569. The old look-ahead missed every entry that was appended to a short queue. |
| A column files its writes 64 at a time, bits and all | In the same pair, a shard's changes to links went from 217 to 76, and its filing of vertices from 45 to 111. |
| A change in place reads no weight and tells the relay nothing, and only trees with seams are lifted | With the rows above and no logs, a middle went from 568 to 423. |
| The table is a cuckoo table with buckets of one cache line, and also finds links' sums | Searches on a shard went from 85 to 50, and a middle's edges from 23 to 16. |
| The end of each list of verdicts is fetched ahead | From 16 to 11 in a middle |

We then timed most of these on a quiet machine of 32 cores, three times each in turn, with eight runs at once. Cells are
medians, before → after, with 20 workers and four middles. Only the first row kept undo logs. The shards' column
includes a cheaper journal, which was not part of this work. The last four rows' digests were checked.

| Shape, seed and scale | The top | The middles | The shards | Peak MiB |
|---|--:|--:|--:|--:|
| `ordinary` 58611, 0.1 | 97 → 106 | 750 → 633 | 5,445 → 4,860 | 5,451 → 5,307 |
| `ordinary` 26833, 0.1 | 119 → 115 | 470 → 407 | 3,059 → 2,758 | 5,473 → 5,607 |
| `ordinary` 391877, 0.1 | 23 → 24 | 294 → 269 | 4,679 → 4,555 | 6,719 → 6,919 |
| `ordinary` 740213, 0.1 | 6 → 6 | 156 → 152 | 4,591 → 4,331 | 6,951 → 7,093 |
| `shuffle` 1, 0.02 | 7,248 → 6,077 | 11,610 → 7,877 | 12,118 → 11,008 | 2,055 → 2,067 |
| `ladder-storm` 1, 0.02 | 7,250 → 6,708 | 15,263 → 10,578 | 13,800 → 12,566 | 2,267 → 2,311 |
| `path-storm` 1, 0.02 | 1,832 → 1,779 | 5,374 → 4,084 | 18,986 → 18,397 | 1,811 → 1,833 |
| `clusters` 1, 0.02 | 482 → 485 | 944 → 950 | 3,807 → 3,877 | 1,915 → 1,927 |

**The aims were half for the top and a middle, a third less for a shard, and less memory. All are missed.** With undo
logs the top is 9% dearer, and the peak is up to 3% higher. We did not find out why.

## Build profiles

Five builds of the job ran at once on the quiet machine, three times. They were built at once too.

| Profile | ns a change | Build, s |
|---|--:|--:|
| `release`, with thin LTO | 6,310, 5,767, 5,816 | 47 |
| `quick` | 6,067, 5,942, 6,178 | 44 |
| One codegen unit | 5,902, 5,987, 5,961 | 108 |
| That, and fat LTO | 5,994, 6,060, 6,023 | 122 |
| `release` for x86-64-v3 | 6,373, 5,810, 5,956 | 47 |

None gains, so the profiles stay. We tried no other allocator. With the node's setting of mimalloc, all of the job's
memory is in huge pages, and with mimalloc's own only 54% is. The first touch of memory that the virtual machine has
never used takes 2 ms for each megabyte, against 0.04.

## What failed, and wrong guesses

- **We expected the gains on the busy machine to hold on the quiet one.** A middle gained a quarter there, and 15% here.
- **We suspected that the processor drops prefetches,** since time stayed at the first use of a fetched value. Real
  reads in their place only moved the time into those reads: 554 against 573. Under load a line costs 30 to 40 ns
  however it is asked for, so only fewer lines would help.
- **We hoped for one large waste on the awkward shapes, and found none.** On `shuffle` the top places nine labels for
  each change, and the middles send eleven new aliases. We only made each of those cheaper.

A label in a middle still lies in five arrays: its vertex, weight, port, ghost's label and alias. Together they would
fill one cache line. We estimate that at 15% of a middle, and did not build it.
