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
that this shows. Nor did parsing a bulk look-up's pages on several threads.
Alerts cost about 4 ms a megabyte, mostly on one thread. Flags alone add 15 ms to `payments` and 32 ms to `identity`, so
the watch stage by itself misses the aim of 1.25.

## A wrong guess

We blamed the look-ups' p99 on repacks, but it did not move when they stopped holding locks. In most runs it was about
the worst time less a hundredth of the run, which is what a single stall gives. On an idle node, the first 3 s at 5,000
a second had a p99 of 217 ms, and the next had 17. Linux doubles a process's table of descriptors as connections arrive,
and each doubling stopped every thread that opened one, for up to 34 ms. A node now grows the table before it starts its
threads. The same trial then gave 11 and 62 ms, on a very busy machine. On 32 cores the p99 is now 28 to 33 ms, with
other changes too.

## Undoing each log once

A profile at scale 0.25 showed what limited bulk look-ups. A page of 10,000 accounts has only a few in each block, and
each question undid the block's logs from their start, into a hash map. A worker now keeps that result for two epochs of
each block, and the next question undoes only what the logs have gained. It is dropped after an epoch without a read.

These are three alternate runs of 419adbfb without and with that change alone, as above. Times are in ms.

| | Without | With |
|---|---|---|
| Main job alone, worst of 12 | 40, 42, 40 | 37, 44, 36 |
| With the readers | 58, 61, 54 | 56, 58, 53 |
| Look-ups, p99 | 33, 33, 28 | 31, 31, 32 |
| Paths, p99 | 132, 92, 103 | 101, 103, 105 |
| Alerts, median | 19, 15, 18 | 15, 18, 17 |
| Alerts, worst of 12 | 47, 77, 32 | 23, 30, 24 |
| Bulk, thousands a second | 662, 651, 739 | 1,304, 1,266, 1,169 |

We expected single look-ups to gain too, and they did not. Their slow ones fall between 25 ms before an announcement and
100 ms after it, where the p90 is 17 to 39 ms. Elsewhere it is 4 to 15. So they probably wait for the locks of workers
that are in the watch stage, or compacting. An earlier attempt to time all this was void: the host was so busy that the
main job alone took up to 169 ms, and the node could not keep up with the look-ups.

## With every input in use

`cargo run --release --example inputs -- 3000000 4` ran three times beside the same with `text sightings limit`. A
change took 12.4, 15.6 and 15.3 µs of CPU without them, and 21.0, 22.9 and 23.5 with them. The process took 1.9 times
the memory. Both are within the aim of twice.

## With no such input in use

A profile of the main job with 64 workers had no sample in the crate `fraud`, and its trace had no round of either
stage. Polling all of the operators' inputs took 1% of the workers' time, and the stages have only some of those.
