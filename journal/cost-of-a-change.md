# What a change costs

**The rings job.** Keep the huge pages, and handle an open epoch's messages in instalments.

## The problem

A change cost 17 µs of CPU at `edfac79`, and the aim was 6. That aim is missed: it still costs 11 to 13 on one node, and
20 on two small ones.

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

## What is left

Compaction, solving, split searches and their journals are half of the job, and nearly all follow from tiny pieces that
split off. Neither a shorter path for those nor a layout with one cache line for each vertex has been tried.
