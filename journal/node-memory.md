# What a node's memory went on

**The real machine.** Stop the allocator rounding up and hoarding, and give memory back only when it is needed.

Over two fifths of a small node was not its data but the allocator's: requests rounded up, pages kept for each thread,
and memory that loading had left.

## The problem

The aim is 64 GiB in all, which is 1 GiB for each of 64 nodes. `payments` took 53 GiB in one process, and 77 in twenty.
So we ran four nodes with TLS at a sixteenth of scale 1, each with the share that it would have among 64, and counted
what each had allocated, by size. **One held 750 MiB of data, and was 1,330 MiB large.**

All of these runs shared a 32-core machine with other work, at load averages of 35 to 125.

## What we found

| Cause | For one such node | Cure |
|---|--:|---|
| Loading left free memory behind, and it was given back only if the process grew again | About 300 MiB | Give it back at the first announcement after a load or a restore. |
| mimalloc keeps a 4 MiB page for each thread and each size from 84 to 512 KiB | 78 MiB held 3 | Build it without those pages, in `.cargo/config.toml`. |
| The `mimalloc` crate asks for every block to be aligned, which puts one of 12,288 bytes in the class of 14,336 | 47 MiB | [Our own few lines](../crates/tidewater/src/allocator.rs) call plain `malloc`. |
| Each segment's entries grew by copying, with room to spare | 25 MiB | Keep them in [blocks](../crates/dataflow/src/state/blocks.rs). |

**We first blamed the segments,** and put them in blocks, which did almost nothing,
[as it had before](rings-state.md#what-we-tried). Only a walk over the allocator's own pages showed the second and third
causes, and the third had been hiding what blocks gain. A job that is built outside this repository needs the same line
in its own `.cargo/config.toml` to have the second cure.

## Giving memory back costs huge pages

Our first change gave memory back whenever a node had grown by 64 MiB. It was smaller, and slower. Each time, the kernel
splits the huge page around every hole, and the job's state then moves into those holes. Runs side by side, for
`payments`; the two groups had 40 and 30 epochs:

| During a load, give back | Peak, MiB | Afterwards | In huge pages | CPU of loading, s | Workers' CPU afterwards, s |
|---|--:|--:|--:|--:|--:|
| At every 64 MiB of growth | 4,198 | 3,851 | 1,460 | 248 | 27.1 |
| Never, nor afterwards | 4,794 | 4,806 | 4,738 | 228 | 23.5 |
| At every 64 MiB | 4,274 | 3,887 | 1,592 | 272 | 22.7 |
| **Only at its end** | 4,592 | 3,920 | 3,368 | 248 | 20.4 |

We took the last, with a limit: a load still gives back after each GiB of growth, or each sixteenth.
`MIMALLOC_MINIMAL_PURGE_SIZE=2048` should have spared the huge pages, and did not.

This is also part of why loading had become slower since `47c9881`. Giving back costs it a tenth of its CPU, and it
waits for its checkpoint. We did not trace the rest.

## Before and after

`3a45dc1` and `84f0633`, alternately, on seeds 521, 522 and 523, with every digest right. These are the four nodes
together, in MiB. A sixteenth of the aim is 4,096.

| | | Peak while loading | Peak in 30 epochs | After a restart | CPU of loading, s | Workers' CPU in the epochs, s |
|---|---|--:|--:|--:|--:|--:|
| `payments` | Before | 5,557, 5,523, 5,489 | 5,618, 5,571, 5,539 | 5,430, 5,530, 5,510 | 263, 249, 254 | 20.4, 20.2, 19.6 |
| | After | 4,514, 4,559, 4,588 | **3,847, 3,862, 3,877** | 3,982, 4,010, 3,989 | 229, 222, 229 | 19.9, 20.0, 19.4 |
| `identity` | Before | 5,391, 5,497, 5,350 | 5,412, 5,383, 5,280 | 5,035, 5,106, 5,080 | 152, 133, 135 | 25.7, 26.2, 25.0 |
| | After | 4,270, 4,278, 4,221 | **3,550, 3,663, 3,495** | 3,329, 3,354, 3,362 | 121, 120, 128 | 26.4, 25.4, 24.8 |

Few of those epochs overlapped a checkpoint. So we also ran `payments` once with each node's share among 32: four nodes
at scale 0.125, for 165 epochs, with checkpoints being saved and every digest right. They peaked at 7,947 MiB while
loading and 7,976 afterwards. **Eight times that is 62.3 GiB.**

**The aim is not safely met.** Loading goes over it in this model of 64 nodes, though some of its queues have one size
at any scale, and so weigh 16 times too much here. Real nodes have more peers, and `identity`'s feed and history grow
for 320 epochs. On 30 machines of 4 cores at scale 1, with all of this but the last rule for giving back, `identity`
ended at 62.6 GiB, and the nodes' peaks added up to 64.7. The run before, with none of it, had 74.1 and 74.8.

## After loading by sorting

A replica of `payments` peaked at 78 GiB, against an aim of 64. We sampled live allocations with their stacks, and
walked the allocator's pages, on a node that held scale 0.025. **Just after the load it had 1,100 MiB live, and was
1,845 large.** About 260 MiB were free places in pages of 32 KiB chunks. Staged ends take twice the room of a block's
ends, and the blocks' chunks end up scattered over all their pages. Another 200 to 300 MiB were free pages, which
mimalloc keeps for their own class of sizes. History comes in small pieces, so it can use neither.

| Change | Its own gain on that node, in single runs |
|---|---|
| A shard has 3,847 accounts. With 4,096 its vertices took 132 KiB, and so three slices of 64. | 135 MiB while staging, by arithmetic. The peak did not fall, since blocks need that room next. |
| An arena's first chunk stops doubling at the size of the others. | 75 MiB of pages while staging, and about 60 afterwards |
| A new block has a 32nd to spare. Nearly all used to grow by a sixth in their first epochs. | About 35 MiB, by arithmetic |
| An increment with 16 images or more defers them, as a full save does. | Five runs grew by 50 to 270 MiB in their first dozen epochs. With this and the row above, four grew by at most 10. |
| A filed journal is copied to its exact size. mimalloc shrinks nothing in place that fills half of its block. | 110 MiB after 45 epochs, which is 4 GiB at scale 1 |

The first four together gained little. Side by side on a quiet machine, `scripts/cost.py --epochs 50` gave 70.8, 71.8
and 72.3 GiB, against 72.0, 73.4 and 74.7. A change took 10.7, 10.2 and 11.9 µs, against 10.1, 10.1 and 11.7. **The aim
is missed.** We argued through three other ways. Staging in small pieces would leave holes that no block's vertices fit.
Staging in slabs of its own would hold both copies at once. Vertices in chunks would cost every change one more read.

**A backfill in many epochs** takes 2.4 times the memory of one epoch. Of 737 MiB that were live on one node, 300 were
the journals and departures of its promised history. Solving's tables took 120 MiB in the first epochs, while the graph
was in many pieces. We changed neither.

**Small nodes miss the aim of filling 70% of a majority's budgets.** Three nodes of 2 GiB took one open epoch until they
were at 36%, since its close is allowed to add three quarters. In small epochs they were at 66% after 75 s, and still
taking a little as history expired.

## Huge pages

[Segments](segments.md) leave more behind after a load, and miss the cache more, so giving memory back cost them up to
half their speed. On 16 machines, applying an epoch's changes took 125 ms of CPU on each node that kept its free memory,
and 230 on each that had given it back and had 60% of its memory in huge pages. The second build also logged links, and
ran on other machines, so not all of that gap is from the pages. It did not even stay given back: the next checkpoint
took it again, for 1.59 GiB a node against 1.49.

Neither `MIMALLOC_MINIMAL_PURGE_SIZE=2MiB` nor `allow_thp=2` spared the huge pages: 40% remained either way, against 99%
with no giving back. So there is now one rule in place of four. A node gives memory back only while it is over a third
of its budget, or short of memory. Its resident size is therefore its peak, and says little about how much it needs. A
node of under 1 GiB has since become [the exception](bugs/tiny-node-acknowledges-more-than-it-can-close.md), and keeps
none.
