# Reads beside the main job

**The rings job.** Look-ups are gathered by worker, and long work on a block is done on a copy, with no lock held.

Every aim for reads was missed. A profile and a trace on four cores gave these causes. The changes were timed on 32
cores only together, so the figures here are of the causes.

| Cause | Change |
|---|---|
| A batch of look-ups waited for its busiest worker, three times over, on eight threads that exports also used. | Each worker has its own batch, and small questions have their own threads. |
| A repack held a worker's locks for 49 ms, just after an announcement. | It works on a copy. That adds one copy of a block to each repack, with or without readers. |
| An export held the locks for 8 to 14 ms a block, and took 1.7 cores through the close. | It decodes a copy, and pauses around each close. |
| Each page of a search read all of a hub's links, and unpacked every segment that had moved. | It reads a hub block by block, and skips segments that lack its accounts. |
| Listing the smallest members was 40% of the watch stage, which took 13 ms on each worker. | The giant ring's keeper sends a bound, from a sample of its segments. |

A separate index from account to ring would need no worker's lock. It was not built: it would take gigabytes, and would
lag just after each announcement. Giving up the locks between messages would also have let the saver delay epochs.

## Timed

These are three alternate runs of `payments` at scale 0.25 on 32 quiet cores, with all the readers, in ms. The later
commit also has other work, which made the main job alone quicker.

| | 7e8ca10c | 85b0053f |
|---|---|---|
| Main job alone, worst of 12 | 62, 50, 59 | 46, 45, 44 |
| With the readers | 118, 117, 107 | 72, 76, 75 |
| Look-ups, p99 | 2,800, 3,400, 3,100, at 15,000 a second | 99, 97, 102 |
| Paths, p99 | 8,200, 9,000, 8,000, at 8 a second | 142, 154, 148 |
| Alerts, median | 25, 28, 20 | 25, 28, 26 |
| Bulk, thousands a second | 426, 544, 434 | 478, 450, 574 |

Writing alerts' JSON by hand, asking their workers side by side, and taking rings' sizes from the cache gained nothing
that this shows. Nor did parsing a bulk look-up's pages on several threads. What limits bulk look-ups is not known.
Alerts cost about 4 ms a megabyte, mostly on one thread. Flags alone add 15 ms to `payments` and 32 ms to `identity`, so
the watch stage by itself misses the aim of 1.25.

## A wrong guess

We blamed the look-ups' p99 on repacks, but it did not move when they stopped holding locks. In most runs it was about
the worst time less a hundredth of the run, which is what a single stall gives. On an idle node, the first 3 s at 5,000
a second had a p99 of 217 ms, and the next had 17. Linux doubles a process's table of descriptors as connections
arrive, and each doubling stopped every thread that opened one, for up to 34 ms. A node now grows the table before it
starts its threads. The same trial then gave 11 and 62 ms, on a very busy machine. It has not been timed on 32 cores.

## With no such input in use

A profile of the main job with 64 workers had no sample in the crate `fraud`, and its trace had no round of either
stage. Polling all of the operators' inputs took 1% of the workers' time, and the stages have only some of those.
