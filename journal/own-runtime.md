# Our own runtime, not timely's

**Progress and the engine.** Write our own runtime, and keep timely as an oracle and a yardstick. Its exchange within
one machine is still faster.

We wrote progress tracking and the dataflow runtime ourselves, and keep the `timely` crate as an oracle and a yardstick.

## The problem

Timely is the natural thing to build on: it is Naiad's successor, in Rust, and well tried. We need three things of a
runtime. It must finish 40 rounds among 512 workers well inside 300 ms, carry on when a machine is lost, and run inside
a deterministic simulator. We measured version 0.32 before deciding, on virtual machines of 4 cores with about 1.2 ms a
hop. Figures are milliseconds for 40 rounds with no computation, p50 / worst.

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

On 400 random graphs with loops up to three deep, and 12 batches of random updates to each, every frontier of our
tracker equals timely's (`crates/progress/tests/beside_timely.rs`). Timely runs real nested scopes for this. Of the
frontiers compared, 7,526 were three loops deep and 8,838 had several times. They agreed at the first attempt.
[checking-progress.md](checking-progress.md) covers the rest.

## Is it slower?

`cargo bench -p tidewater-pool --bench beside_timely -- 2 4 8 16` runs both in one process, a worker to a thread, in
alternation. We ran it three times on an idle machine of 32 cores (AMD EPYC). Each figure is one run's median of five,
in nanoseconds. A ratio below 1 is in our favour.

| | Threads | Tidewater | timely | Ratio | Ratio at `1f219e0` |
|---|--:|--:|--:|--:|--:|
| Empty loop barrier, a round | 2 | 2,878, 2,822, 2,037 | 3,846, 3,459, 2,658 | 0.75, 0.82, 0.77 | 2.21, 1.76, 1.51 |
| | 4 | 3,259, 3,613, 3,442 | 6,228, 6,527, 4,778 | 0.52, 0.55, 0.72 | 1.51, 1.55, 1.60 |
| | 8 | 5,814, 6,070, 4,745 | 12,962, 12,081, 11,567 | 0.45, 0.50, 0.41 | 7.15, 7.26, 6.99 |
| | 16 | 10,256, 9,853, 9,531 | 35,228, 31,286, 31,477 | 0.29, 0.31, 0.30 | 3.98, 4.20, 4.22 |
| Bulk exchange, a record on each thread | 2 | 10.0, 10.7, 9.8 | 16.4, 16.6, 9.6 | 0.61, 0.64, 1.02 | 1.19, 0.78, 0.78 |
| | 4 | 18.0, 17.0, 16.9 | 18.0, 19.0, 17.9 | 1.00, 0.90, 0.95 | 1.13, 0.90, 1.04 |
| | 8 | 31.3, 31.1, 31.8 | 18.1, 19.8, 19.1 | 1.73, 1.57, 1.66 | 1.89, 1.63, 1.46 |
| | 16 | 56.9, 55.2, 54.0 | 19.9, 21.0, 21.2 | 2.86, 2.63, 2.54 | 3.12, 2.60, 2.52 |

The barrier gained when the pool stopped waking a thread for steps too small to share. One of our threads now runs all
the workers of an empty loop, which timely cannot do.

The exchange was measured with the system's allocator. The benchmark has since moved to the one that nodes use, and
mailboxes no longer grow a buffer under their lock. After both, one run on a busy machine gave ratios of 1.30 on 4
threads and 0.95 on 16, which is too noisy to count. With one worker the ratio is about 6.

**The exchange misses our aim of being no slower,** from 8 threads up. We hash each key with a secret and encode each
record, even within one machine, while timely uses the record as its own hash and moves it as it is. With one worker it
skips the exchange altogether. [workers-and-threads.md](workers-and-threads.md) says why we accept that.
