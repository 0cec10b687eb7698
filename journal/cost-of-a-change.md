# What a change costs

**The rings job.** Keep the huge pages, handle an open epoch's messages in instalments, and prefetch in bursts.

## The problem

A change cost 17 µs of CPU at `edfac79`, and the aim was 6. That aim is missed. On a quiet machine, where
`edfac79` takes 12.9 µs, a change now takes 10.2. The sections are in the order of the work, and
[the last](#what-is-left) has the latest stages.

## The stages

The first column is `edfac79` on two nodes of 4 cores, at scale 0.125. The second is one node of ten workers at scale
0.02, before instalments, without link-time optimisation, and on cores that other work was using. Both are single runs
of `payments`, so compare the shares more than the totals.

| µs a change | `edfac79` | Now |
|---|--:|--:|
| Apply | 5.8 | 2.7 |
| Compact | 2.9 | 1.4 |
| Directory | 1.0 | 0.6 |
| Split searches | 0.8 | 0.8 |
| Solve, settle | 0.7 | 1.4 |
| Journals, and redo and undo logs | 0.4 | 0.4 |
| Exchange | 0.6 | 1.2 |
| Packing and compressing checkpoints | 1.6 | 1.3 |
| Disk | 1.2 | 0.9 |
| Transport | 0.8 | 0.0 |
| The rest | 1.5 | 2.6 |
| **In all** | **17.2** | **13.3** |

With four workers at scale 0.03 the total was 10.7. No line of the job has more than 2% of the samples.

## Beside `edfac79`

These are single runs on four shared cores, with instalments. The new build had no link-time optimisation. `payments`
ran on two nodes, one version after the other. The rest ran on one node, both versions at once. Every digest was right.

| Shape and scale | Load, µs a row | µs a change | p50, ms | Peak, MiB |
|---|--:|--:|--:|--:|
| `payments`, 0.02 | 7.1 → 2.4 | **13.8 → 20.0** | 52 → 39 | **1,688 → 2,187** |
| `cycles`, 0.005 | 10.2 → 5.1 | **121 → 150** | 58 → 36 | **533 → 593** |
| `path-storm`, 0.005 | 8.2 → 3.6 | **36 → 47** | 98 → 84 | **779 → 862** |
| `grid`, 0.005, over only three epochs | 6.1 → 3.3 | **13 → 25** | 24 → 27 | 568 → 586 |
| `late-graph`, 0.004, whose timed epochs differed | | | | **1,263 → 1,562** |

So at these sizes a change costs more than it did. The runs are short, so `edfac79` probably saved nothing after its
load, while increments are saved all the time. In a profile of the two nodes, the workers' threads had 53% of the CPU,
and the threads for saving and for the disks 21%. We have not separated the causes further.

## Huge pages

A node gave its free memory back at every poll once input had been refused for a second, as it is in any load. What came
back was in small pages. Turning that off had been measured to save 18% of a change and 21% of a load. A node now gives
memory back only if the refusal outlasts the computing of its input, or it is near its limit. After a load, 98% of one
node was in huge pages, and 70% of another, where 8 to 12% had been.

## Trials

The job ran alone, with ten workers of the target's size and 100 batches an epoch. One process changed between the
variants from epoch to epoch, for 20 epochs each. Each row includes those above it.

| Variant | Mean µs a change | Median ms from the close |
|---|--:|--:|
| As it was | 11.7 | 11.9 |
| Few messages are not grouped by block, and vertices are not counted in each step | 11.4 | 11.9 |
| Blocks' own fields are prefetched | 11.5 | 11.5 |
| Split searches and the pairing of ends prefetch | 11.4 | 12.5 |
| Until the close, messages wait until there are 384 | **9.5** | 10.4 |
| The same with 1,024 | 8.1 | 21.3 |

The first three are within the noise, and were dropped. On 128 machines a node took about 2,100 steps in an epoch, so
instalments should matter there too. An instalment is a 32nd of the last epoch's messages, which is about 500 at that
size, and nothing when there is little input.

The simulator does not model a cold cache. It gave 133 ms without instalments and 135 with them on 128 machines. On 16
they added 0.3 to 2.8 ms, over five seeds.

## A fair comparison

`scripts/cost.py` runs two nodes of 4 cores, and counts from epoch 16. The versions ran alternately, three times each,
on a machine that ran nothing but the two shapes side by side. Every answer was right. The two tables are from different
machines, of which the second loaded `edfac79` a fifth more slowly.

| Scale 0.0625, 55 epochs | `payments`: `edfac79` | `7e8ca10` | `identity`: `edfac79` | `7e8ca10` |
|---|--:|--:|--:|--:|
| µs a change | 9.8, 9.7, 9.8 | 11.5, 11.6, 11.3 | 8.6, 9.5, 10.0 | 10.3, 10.5, 10.5 |
| Bytes written for a change | 41 | 770 | 169 | 694 |
| µs a loaded row | 6.3 | 2.4 | 8.8 | 3.3 |
| Peak GiB, multiplied up to scale 1 | 69 | 81 | 63 | 74 |

That was not yet fair, since at this scale `edfac79` saved no checkpoint of `payments`. At twice the scale it does. The
second table has the changes below, and that day's changes to solving.

| Scale 0.125, 60 epochs | `payments`: `edfac79` | Now | `identity`: `edfac79` | Now |
|---|--:|--:|--:|--:|
| µs a change | 14.0, 12.9, 12.8 | **10.6, 10.2, 10.2** | 13.0, 12.1, 11.1 | **10.1, 9.9, 9.5** |
| Bytes written for a change | 684 | 899 | 485 | 798 |
| p50, ms | 66, 61, 61 | 46, 42, 43 | 74, 66, 62 | 57, 60, 57 |
| Worst, ms | 97, 177, 223 | 72, 81, 107 | 121, 116, 151 | 102, 95, 118 |
| µs a loaded row | 7.7, 7.7, 7.3 | 2.6, 2.6, 2.4 | 10.3, 9.5, 9.1 | 3.6, 3.4, 3.2 |
| Load, s | 139 | 50 | 63 | 25 |
| Peak GiB, multiplied up to scale 1 | 77 | 78 | 60 | 59 |

## A prefetch is not free

We had believed that prefetching had little more to give, because the time had moved into the prefetch instructions. Our
next idea was to spread them through the work, so that the two would overlap. A small C program showed the opposite. It
prefetched 64 random lines in 2 GiB of huge pages, with some arithmetic for each.

| ns for each line | The arithmetic alone | Each prefetch beside its arithmetic | All 64 prefetches first |
|---|--:|--:|--:|
| | 1 | 18 | 12 |
| | 11 | 67 | 20 |
| | 30 | 156 | 45 |
| | 93 | 210 | 114 |

A read that depended on the last took 310 ns. We infer that a prefetch cannot retire until its address is translated, so
only those within one reorder buffer overlap. Ours were about a hundred instructions apart. For values of 16 lines,
asking for every first line before any other took 29 ns a value, against 61. `Prefetcher` does both.

## What each change gained

These are from single profiles of `payments` at scale 0.05, on two nodes of 2 busy cores, without link-time
optimisation. Each figure is for the functions that the change touched. Code that did not change became about a fifth
cheaper between the first profile and the last, as the machine grew quieter, so **a fifth of each gain is noise.**

| Change | ns a change, before | After |
|---|--:|--:|
| Prefetching in bursts, and far more: a block's logs and tables, overflow buckets, and the start of each search | 1,940 | 1,320 |
| Applying reuses what the prefetching found in the directory and the block's index, and finds each block once | 880 | about 100 |
| Split searches: three inner ends lie in the vertex, blocks are loaded depth first, and short lists are not allocated | 460 | 150 |
| Carving a segment: its sample is a sorted list within its entry, and a short undo log keeps no table of slots | 370 | 160 |
| Merging: index buckets are fetched together, and a new index has room to spare | 1,480 | 780 |
| Repacking arenas: a list that shrinks keeps its room; then short lists are copied without a branch | 360 | 230; 110 |
| LZ4 without checks of bounds | 650 | 500 |
| Two lasting threads sync the log's witness | 770 | 650 |
| **All of the workers' steps** | **9,600** | **5,400** |
| **All other threads** | **5,500** | **4,300** |

The last two changes are within that noise. We had expected more of the threads, but the syncs themselves are the cost.

**A full save no longer packs every block at once.** The epoch after the cut touches them all, and each was packed
before its first change. Now a block changes freely, and at its turn a copy is taken back with its undo log. The peak of
a load at scale 0.05 fell from 4,421 to 3,555 MiB for `payments`, and from 3,572 to 3,004 for `identity`. But `payments`
then grew by 450 MiB in 20 epochs, so the peak of a long run fell little. Undo logs can be dropped, and the blocks are
then packed after all. So the forecast of memory still allows for that.

**The awkward shapes.** We ran the job alone on all 38 shapes, at scale 0.002 for 12 epochs, once, with the old and the
new build sharing a core. For 35 the median epoch took 0.59 to 1.07 times the CPU of `7e8ca10`. `hot-spot` took 1.69,
and 1.06 over 400 epochs. `grid` took 1.30 and `grid-cut` 1.20, in a build that also had a new planner for solving.
Peak memory was 0.91 to 1.07 times as much, but 1.12 for `old-bridges`.

**Not done, and why.**

- One log for undo and redo. Writing both took about 250 ns a change.
- A vertex of 64 bytes with its outer ends inside. By arithmetic it adds 8 to 13 GB to a replica, to save a read that
  now costs 12 to 30 ns.
- Direct writes of checkpoints. They might save 450 ns, but a segment file would be unwatched for the whole of each
  write, and not only while it is copied to the cache.

## What is left

| Stage, in the last profile | ns a change |
|---|--:|
| Fetching ahead for applying, with the directory | 1,090 |
| Applying, without searches | 880 |
| Tiny pieces: searching, carving and merging | 1,340 |
| Solving and sweeping | 840 |
| Exchange, and the rest of the workers' steps | 980 |
| Checkpoints: packing, compressing and writing | 1,640 |
| The log's syncs, the control thread, transport and HTTP | 2,860 |
| **In all** | **9,630** |

No function has over 6% of the samples. A change saves about 400 bytes, of which two thirds are images that keep the
chain short. Fewer of those would cost recovery time. Tiny pieces would stop moving only if solving kept its sets from
one epoch to the next.

With epochs of 100 ms, three nodes on four busy cores ran `payments` at scale 0.01 with p50 23 ms and p99 45, at 48 µs a
change.

Compiling the job and the engine as one unit each gave 10.5, 10.0 and 11.8 µs, against 10.7, 10.2 and 11.9 side by side.
We did not think that 2% worth a slower build. Copying is 10% of a profile without link-time optimisation, but its
largest caller, which packs blocks, has under 2%.
