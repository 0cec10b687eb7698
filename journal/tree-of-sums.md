# A tree of sums, not a broadcast

**Progress and the engine.** Sum progress up a tree and send only frontiers down, instead of telling every worker.

Progress is summed by machine and then up a tree, and only frontiers come down: at 1,000 workers that is 1,450 times
fewer messages than telling everyone.

## The problem

In the basic protocol, every worker sends its changes to every other and keeps its own counts. Traffic grows with the
square of the cluster. On 64 virtual machines of 4 cores, a packet cost about 80 µs of a machine's time, and timely,
which works this way, took 3,392 ms for 40 rounds with 512 workers and next to no data. Forty barriers through one root
took 188 ms on bare sockets. Naiad added a central accumulator, and expected deeper trees to be needed.

## The options

1. **Naive broadcast.** Each worker tells every worker. One hop, and every worker has a tracker.
2. **Sums by machine.** Each machine adds up its workers' changes, and tells every machine. Still one hop.
3. **A tree.** Sums go to one root, which sends down only the frontiers that someone watches. Two hops up to 65
   machines, and four beyond.

We counted them in the simulator: 4 workers a machine, 20 epochs in flight, 40 iterations, and an exchange and a barrier
at each. Figures are for one epoch.

| workers | machines | traffic | messages | bytes | busiest: messages | busiest: bytes |
|--:|--:|---|--:|--:|--:|--:|
| 8 | 2 | naive broadcast | 1,240 | 193,574 | 1,240 | 193,574 |
| 8 | 2 | sums by machine | 54 | 15,249 | 54 | 15,249 |
| 8 | 2 | tree | 42 | 11,304 | 42 | 11,304 |
| 64 | 16 | naive broadcast | 78,851 | 19,546,725 | 9,856 | 2,443,341 |
| 64 | 16 | sums by machine | 5,170 | 2,127,830 | 646 | 265,979 |
| 64 | 16 | tree | 845 | 267,416 | 845 | 267,416 |
| 512 | 128 | naive broadcast | 7,993,676 | 1,494,941,029 | 124,901 | 23,358,454 |
| 512 | 128 | sums by machine | 525,216 | 180,994,579 | 8,207 | 2,828,040 |
| 512 | 128 | tree | 7,590 | 2,213,217 | 751 | 411,439 |
| 1,000 | 250 | naive broadcast | 23,655,897 | 5,315,913,562 | 189,247 | 42,527,308 |
| 1,000 | 250 | sums by machine | 1,708,600 | 670,322,475 | 13,669 | 5,362,580 |
| 1,000 | 250 | tree | 16,315 | 4,348,552 | 1,115 | 520,988 |

The tree's rows are packets that the engine sent, acknowledgements included. We did not build the other two. We ran the
same engine with each worker, or each machine, reporting straight to the root, and counted every report once for each
recipient on another machine. That gives them our summing and pacing for nothing, though not the timing that a real
broadcast would have. `cargo run --release -p tidewater-sim --example progress_traffic` repeats it.

**The tree does not win everywhere.** At 16 machines its root handles more messages than any machine would with sums by
machine (845 against 646), and it costs a second hop. We took it for all sizes anyway: the other 15 machines handle
about 56 each, and one protocol is one argument to get right. It also puts the complete sum in one place, which is what
answers "why is this epoch not complete?" and totals each epoch's digest.

**Epochs in flight share messages.** With one epoch at a time (`--one-by-one`) at 512 workers, the tree sends 25,104
messages an epoch and its busiest machine handles 4,174; naive broadcast sends 16.6 million. So the ratio falls from
1,050 to 660, and the bytes hardly change.

## What we got wrong

We expected the busiest machine's load to be nearly flat, because reports are paced by the number of siblings. But
advances were not paced, and with 20 epochs in flight some frontier is always moving. Each move cost a message for each
child.

| Busiest machine, each epoch | 125 machines | 1,000 machines | Growth |
|---|--:|--:|--:|
| Messages, advances sent at once | 888 | 1,811 | 2.04 |
| Messages, advances at least 40 µs a child apart | 805 | 1,313 | **1.63** |
| Bytes, at once | 398,257 | 843,682 | 2.12 |
| Bytes, paced | 396,031 | 788,878 | **1.99** |

An advance that follows a lull still goes at once. Trees of one level are not paced, since we tuned those on real
machines and have not measured this there. Bytes barely improved, so most of them must be reports, and after a later
change to the engine their growth was 2.05. A longer gap for large clusters alone might hide that, but would only buy
the figure with latency: the busiest machine handles under 1 MB an epoch. A third level would cut the root's children
from 32 to 10, but on 64 real machines a second level took ten waits from 43 ms to 73 ([pacing.md](pacing.md)).

## Later: varints, and the third level after all

Times and counts were fixed-width, 26 bytes for a change that needs 5. As varints, the busiest machine's bytes fell from
380,890 to 167,996 an epoch at 125 machines. That alone should not change their growth much, so we also capped a deep
tree at 24 children, which adds a level above 601 machines and changes nothing below. We did not measure the two apart.

| At 1,000 machines | Messages | Bytes | Growth in bytes from 125 | All 20 epochs, simulated |
|---|--:|--:|--:|--:|
| Two levels of 32, fixed widths | 1,347 | 778,987 | 2.05 | 566 ms |
| Three levels of 10, varints | 1,175 | 286,567 | **1.71** | 573 ms |

The extra hops cost next to nothing here, since ten children need a third of the pacing. But the cluster as a whole
sends 2.5 times the progress messages, and no real machines have run it.

[The last section](#traffic-from-125-to-1000-machines) carries the table on to 1,000 machines, and
[crates/progress/README.md](../crates/progress/README.md) says why the tree is safe.

## Traffic from 125 to 1,000 machines

In the simulator, 8 times the machines give the busiest one 1.4 times the progress messages and 1.7 times the bytes. The
job has 20 epochs in flight, of 40 iterations each, and every worker sends a record in every iteration. The figures are
for one epoch, and count what a machine sends and receives.

![The busiest machine's messages and bytes for each epoch](plots/progress-traffic.svg)

| workers | machines | traffic | messages | bytes | busiest: messages | busiest: bytes |
|--:|--:|---|--:|--:|--:|--:|
| 500 | 125 | naive broadcast | 7,566,535 | 754,448,354 | 121,065 | 12,071,174 |
| 500 | 125 | sums by machine | 503,063 | 86,226,200 | 8,049 | 1,379,619 |
| 500 | 125 | tree | 8,866 | 1,054,852 | 860 | 167,996 |
| 500 | 125 | (records) | 20,138 | 960,988 | 337 | 16,088 |
| 1,000 | 250 | naive broadcast | 23,667,462 | 2,743,052,344 | 189,340 | 21,944,419 |
| 1,000 | 250 | sums by machine | 1,707,850 | 326,325,813 | 13,663 | 2,610,607 |
| 1,000 | 250 | tree | 16,554 | 2,034,703 | 1,131 | 232,717 |
| 1,000 | 250 | (records) | 66,826 | 3,323,972 | 564 | 28,086 |
| 2,000 | 500 | naive broadcast | 76,727,578 | 10,115,460,802 | 306,910 | 40,461,843 |
| 2,000 | 500 | sums by machine | 5,382,525 | 1,177,028,225 | 21,530 | 4,708,113 |
| 2,000 | 500 | tree | 26,273 | 3,442,653 | 1,212 | 276,639 |
| 2,000 | 500 | (records) | 137,558 | 6,822,170 | 574 | 28,533 |
| 4,000 | 1,000 | naive broadcast | 526,597,457 | 49,786,817,509 | 1,053,195 | 99,573,635 |
| 4,000 | 1,000 | sums by machine | 45,208,400 | 6,443,452,250 | 90,417 | 12,886,904 |
| 4,000 | 1,000 | tree | 100,709 | 10,526,550 | 1,175 | 286,567 |
| 4,000 | 1,000 | (records) | 297,185 | 14,402,378 | 626 | 30,423 |

The first two rows of each size count the engine's reports once for each node that a broadcast would reach.


```sh
cargo run --release -p tidewater-sim --example progress_traffic -- 500 1000 2000 4000    # 10 minutes or more
scripts/plot-traffic.py
```
