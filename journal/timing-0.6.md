# Timing release 0.6

**Measuring and testing.** On five fresh `ordinary` seeds a change takes 8 to 15 µs, against an aim of 6. Seven awkward
shapes and three large reads are slower than in 0.5, and `team` is far from its aims.

## The method

Everything ran on 32 virtual AMD EPYC cores that ran nothing else, in release builds without debug information. The
seeds were drawn at random. [The manual](../docs/performance.md#one-machine) has the commands.

- **Of 1060742d, where the code was frozen:** the scorecard, the awkward shapes and the manual's table of interfaces.
- **Of f4149660, half an hour earlier:** the peers, collections, Kafka, single rows, backups, and three runs of the
  interfaces and of the readers.

The scorecard's runs were meant to alternate with 0.5 three times on every seed. **There was time for only one run of
each, and for two of 0.5.** A single run's CPU is [good to about a fifth](cost-of-ghosts.md). Every answer that was
checked was right. The scripts for readers and single rows check none.

## The scorecard

Bytes and CPU are for a change. The counts are from `tidewater-sim lockstep --scale 0.05 --epochs 9`.

| Run | CPU, µs | Job | Input | Checkpoints | Written | Memory for a link | Loaded row, µs | p50 / worst, ms | Barriers; hops |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 468714 | 8.1 | 47.6 | 40.4 | 187 | 302 | 251 | 5.2 | 35 / 38 | 2; 14.1 |
| The same, 0.5 | 21.7 | 146 | 41.7 | 1,163 | 1,272 | 235 | 4.5 | 85 / 90 | |
| 670431 | 11.8 | 54.2 | 40.4 | 433 | 613 | 283 | 4.8 | 39 / 44 | 2; 14.6 |
| 859749 | 11.8 | 50.5 | 40.3 | 315 | 469 | 254 | 4.8 | 47 / 51 | 2; 15.2 |
| 147067 | 8.5 | 25.7 | 40.4 | 176 | 238 | 246 | 4.3 | 38 / 43 | 2; 14.4 |
| 769681 | 14.8 | 70.4 | 40.7 | 450 | 683 | 253 | 5.0 | 46 / 53 | 2; 15.0 |
| `payments` | 8.5 | 41.0 | 40.2 | 79 | 179 | 134 | 4.3 | 39 / 43 | |
| `identity-skewed` | 8.8 | 53.7 | 40.2 | 124 | 215 | 247 | 4.9 | 43 / 49 | |
| `team` 329932 | 84.9 | 338 | 263 | 970 | 1,469 | 772 | 15.3 | 120 / 128 | |
| The same, 0.5 | 106 | 670 | 267 | 2,889 | 3,440 | 936 | 17.5 | 186 / 205 | |
| `team` 872639 | 82.7 | 307 | 265 | 820 | 1,270 | 760 | 14.3 | 116 / 128 | |

On the worst `ordinary` seed, CPU is 2.5 times its aim and checkpoints 1.8 times. The job's bytes miss by under 1%.
`team` takes 14 times its aim for CPU, and five times those for memory and a loaded row. Those three aims were set for
one node, and for resident memory after an hour, which we did not run.

## Awkward shapes

Cells are 0.5 → 0.6, from one run of each in turn. The other 24 shapes were not timed.

| Shape | CPU, µs | The job's bytes | p50, ms | Worst, ms |
|---|--:|--:|--:|--:|
| `ladder-storm` | 76 → 48 | 552 → 468 | 81 → 1,625 | 123 → 2,233 |
| `shuffle` | 55 → 44 | 793 → 267 | 69 → 453 | 73 → 947 |
| `late-graph` | 4.4 → 6.6 | 72 → 87 | 56 → 234 | 1,322 → 3,446 |
| `join` | 44 → 27 | 475 → 144 | 55 → 127 | 60 → 147 |
| `path-storm` | 58 → 66 | 658 → 237 | 72 → 102 | 76 → 257 |
| `deep-tree` | 66 → 48 | 447 → 214 | 44 → 62 | 47 → 66 |
| `stairs` | 73 → 38 | 457 → 170 | 50 → 62 | 111 → 85 |
| `tree` | 51 → 39 | 318 → 170 | 38 → 40 | 44 → 44 |
| `chords` | 41 → 25 | 81 → 105 | 81 → 73 | 88 → 82 |
| `clusters` | 41 → 29 | 149 → 71 | 39 → 35 | 43 → 37 |
| `new-hub` | 19 → 25 | 112 → 60 | 56 → 30 | 73 → 37 |

Most take less CPU and yet longer, which fits work that falls on a few threads. `ladder-storm` includes a backlog. The
gaps may be larger at scale 1.

## Interfaces

These are the three alternate runs before the freeze, on seeds 2695, 8444 and 973313, in ms. Cells are 0.5 → 0.6, which
held half as many links again. Each is over HTTP unless it says otherwise.

| | First | Second | Third |
|---|--:|--:|--:|
| 1M links | 1,180 → 995 | 1,020 → 1,001 | 1,184 → 970 |
| The same, by `load` of Parquet | 1,331 → 1,092 | 1,244 → 1,190 | 1,563 → 1,115 |
| The same, from Python | 2,732 → 2,608 | 2,472 → 2,661 | 2,952 → 2,723 |
| 1M sightings | 1,227 → 733 | 912 → 736 | 1,027 → 745 |
| 500,000 events, by `load` of Parquet | 1,064 | 814 | 951 |
| Look up one | 3.2 → 4.8 | 3.0 → 4.7 | 3.0 → 6.6 |
| Look up five | 4.6 → 4.3 | 4.4 → 4.5 | 4.1 → 4.2 |
| The same, assuming two links | 4.7 | 5.0 | 5.5 |
| Look up 10,000 | 29 → 24 | 33 → 24 | 26 → 27 |
| A path | 207 → 66 | 50 → 48 | 58 → 33 |
| Members of rings of 149,000, 58,000 and 338,000 | 448 → 1,796 | 121 → 829 | 911 → 4,425 |
| The 100 largest rings | 36 → 138 | 36 → 149 | 35 → 150 |

A bug in the script ended the first two pairs before alerts and exports, and our time limit cut off the last export.
Single look-ups are the first reads after the last load, which may be why they are slower. On 12,000 links, no read but
the command's took over 13 ms at the median, apart from an export's 35.

## Readers

| Build | Epochs alone, p50 / worst | With readers | Look-ups, p50 / p99 | Paths, p99 | Alerts, worst |
|---|--:|--:|--:|--:|--:|
| f4149660 | 12 / 15 | 30 / 726 | 5.1 / 518 | 597 | 21 |
| | 13 / 17 | 28 / 624 | 4.5 / 305 | 483 | 33 |
| | 13 / 16 | 28 / 598 | 4.7 / 371 | 425 | 31 |
| c4e2f94e | 12 / 17 | 30 / 47 | 5.3 / 16 | 42 | 20 |
| | 12 / 15 | 30 / 39 | 5.2 / 13 | 43 | 16 |
| | 12 / 18 | 28 / 46 | 4.4 / 11 | 36 | 11 |
| 0.5 | 14 / 18 | 31 / 38 | 4.6 / 13 | 30 | 15 |

The slow epoch [renamed a flagged giant](history-of-ghosts.md). That was fixed after the freeze, and the manual has the
runs of c4e2f94e, which has the fix. Each run left up to 62 of its 200,000 look-ups unsent, and out of the times.

## The rest

- **Peers** ran on seeds 545551 and 843514, side by side with the collections, each on cores of its own. The cores
  waited 44 s in all for their host. The first round was the slowest for most.
- **Collections,** as ours / differential's median epoch in ms: distances 9.2 / 44, components 8.8 / 33, cycles 58 / 213
  and the join 2.3 / 3.1. Differential's varied by up to 2.6 times, and it did
  [better on a quiet day](earlier-figures.md#collections-beside-differential-dataflow).
- **Batches of one row** came at 39,403, 39,415 and 42,188 a second, and in 0.5 at 39,604, 38,105 and 41,661.
- **Kafka** gave 1.54M, 1.71M and 1.78M JSON records a second, and 0.98M, 1.02M and 1.00M from Debezium. An earlier
  release gave 2.18M and 1.82M on twice the records. We did not run it again, so this may be a regression.
- **Not timed:** keyed links, events from Kafka, posted alerts, 512 workers, and scale 1 on one machine.

## Reading the scorecard

The command prints the last release's figures in brackets beside its own. To compare two designs, give both the same
`--seeds`, save one's `--json`, and give that to the other as `--beside`. `--noisy` steals the nodes' time as other
tenants do.

- **The counts after the close** are printed too, unless you give `--no-counts`. They come from
  `cargo xtask sim lockstep`, which runs the job as 52 ranks that take turns. They do not depend on the machine. A
  *barrier* is a step that every worker must finish before any goes on, and a *hop* is one exchange of packets.
  `crates/sim/tests/lockstep.rs` fails if they rise.
- **The foretold times** weigh those counts by a fit to real runs of the earlier algorithm. They leave out checkpoints
  and p99, and are too long in the short form. [The journal](scorecard.md) says how well they and the
  simulator's `--noisy` matched real machines. A cluster that needs over a second for an epoch once it is behind never
  catches up.
- **`team`** runs at scale 0.005 and 50 times its usual rate. Its changes are the rows sent, so their cost includes the
  lapses, alerts and look-ups. It has no counts after the close.
- **Memory** is the peak, for each row of the load. A node keeps freed memory while it has plenty, so its peak is above
  its state.
- **Bytes for checkpoints** are counted from the end of one save to the end of another, and are missing if a run had
  only one.
- **Compare only runs that keep up.** In one whose latency is several epochs, input arrives before the epochs that
  count, and so too few bytes are charged for storing it.

The floors are estimates, for plain links of 17 bytes. A change needs about 19 random accesses of 48 ns. It goes to the
workers of both its ends, and is stored twice over, so that any majority can read it. A checkpoint needs about 39 bytes
for it, also twice over. A link needs two ends of 4 bytes, and its share of 20 bytes for each account. The last tenth of
an epoch comes with the close, and takes two hops to reach the state that it changes. A report, an advance and a last
report follow. A loaded row needs only to be parsed, stored, routed and applied.
