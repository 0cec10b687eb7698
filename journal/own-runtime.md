# Our own runtime, not timely's

We wrote progress tracking and the dataflow runtime ourselves, and keep the `timely` crate as an oracle and a yardstick.

## The problem

Timely is the natural thing to build on: it is Naiad's successor, in Rust, and well tried. We need three things of a runtime. It must finish 40 rounds
among 512 workers well inside 300 ms, carry on when a machine is lost, and run inside a deterministic simulator. We measured version 0.32 before deciding, on
virtual machines of 4 cores with about 1.2 ms a hop. Figures are milliseconds for 40 rounds with no computation, p50 / worst.

| | 16 machines | 64 machines |
|---|--:|--:|
| timely, 4 workers a machine, one record in all | 75 / 78 | 239 / 264 |
| timely, 4 workers a machine, 100 records a worker | 643 / 684 | 2,325 / 2,348 |
| timely, 512 workers, 100 records a worker | | 3,392 / 3,589 |
| Bare sockets: all-to-all each round, gathered by machine, over a grid | 123 / 194 | 316 / 440 |
| Bare sockets: 3.8M records running free, 1,000 of them for 40 hops | | 157 / 183 |

## The options

| Option | Why not |
|---|---|
| Timely as it is | Ten times over budget before any work is done. A lost connection is a panic, and a worker is a thread for life. |
| Timely with our transport | Its transport trait is private. Progress would still go from every worker to every process, which costs [1,000 times the messages](tree-of-sums.md). |
| A fork | We would replace progress exchange, transport and scheduling, and keep little but the tracker, which is the smallest part. |
| Our own | Chosen. The risks are being wrong, and being slower where timely is strong. We test for both. |

## Is it right?

On 400 random graphs with loops up to three deep, and 12 batches of random updates to each, every frontier of our tracker equals timely's
(`crates/progress/tests/beside_timely.rs`). Timely runs real nested scopes for this. Of the frontiers compared, 7,526 were three loops deep and 8,838 had several
times. They agreed at the first attempt. [checking-progress.md](checking-progress.md) covers the rest.

## Is it slower?

`cargo bench -p tidewater-pool --bench beside_timely` runs both in one process, a worker to a thread, in alternation. Figures are nanoseconds, the median of five
runs (least-most), **on a 32-core machine that was busy with other work.** A ratio below 1 is in our favour.

| | Threads | Tidewater | timely | Ratio |
|---|--:|--:|--:|--:|
| Empty loop barrier, a round | 1 | 1,364 (1,344-1,526) | 1,248 (1,242-1,252) | 1.09 |
| | 2 | 2,320 (2,021-2,822) | 3,130 (2,682-4,412) | 0.74 |
| | 4 | 3,942 (3,306-4,082) | 5,052 (4,766-5,260) | 0.78 |
| Bulk exchange, a record on each thread | 1 | 5.3 (4.7-7.2) | 0.8 (0.5-0.9) | 6.22 |
| | 2 | 9.2 (8.1-9.7) | 7.7 (6.5-8.0) | 1.21 |
| | 4 | 13.4 (12.2-13.8) | 8.3 (7.3-8.7) | 1.60 |

Our first barrier on 4 threads took 11,308 ns against timely's 4,647, a ratio of 2.43. The table was measured after we made the pool wake a thread only for steps worth sharing.

**The exchange misses our aim of being no slower,** by up to 5 ns a record. We hash each key with a secret and encode each record, even within one machine,
while timely uses the record as its own hash and moves it as it is. With one worker it skips the exchange altogether.
[workers-and-threads.md](workers-and-threads.md) says why we accept that.
