# Figures that the manual had before 0.6

**Measuring and testing.** The performance page now has only figures of the current build. These are the older ones
that no other entry holds.

The rings job had segments in all of these, except for the keyed links. Single machines were virtual AMD EPYC ones. The
old [scorecards](cost-of-ghosts.md), [peers](beside-peers.md) and [overloads](runs.md#under-overload) have their own
entries.

## Simulated clusters

Tidewater has run on 1,000 machines only in [the simulator](../crates/sim/README.md), where epochs take about half as
long as on real machines.

| Question | Result | Command |
|---|---|---|
| Does the cluster recover from losing half of 1,000 machines, with a tiny state and free packets? | Yes, in all 130 runs: 8.9 s at the median, and 22.8 s at worst | `cargo xtask sim cluster --machines 1000 --workers 100 --ending leader-destroyed --await-leader --seeds 130 --unmeasured` |
| Do 1,000 machines of one core keep up at scale 1? | No. With 16 producers, latency rises from 0.9 s to 1.7 s in six epochs. | `cargo xtask sim latency --machines 1000 --cores 1 --epochs 4 --takers $(seq -s, 3 62 990)` |
| How does the busiest machine's progress traffic grow from 125 machines to 1,000? | 1.4 times the messages, and 1.7 times the bytes | `cargo run --release -p tidewater-sim --example progress_traffic -- 500 4000` |

## Other loads

With text ids, kinds, sightings and a hub limit all in use, a change takes 1.6 to 1.9 times the CPU, and the process 1.9
times the memory. That is from two runs of `cargo run --release --example inputs -- 3000000 4 text sightings limit` on
four busy cores. A node with a budget under 1 GiB needs about a fifth more CPU.

A [keyed link](../docs/keys.md) takes about 240 bytes more than one of `links`, in two runs of that example with
`keyed`. Loading 2M of them took a node about 7 µs of CPU each, against 4, in one run each through HTTP, `load` and
Python. Room is also kept for a floor that removes them all, so three nodes of 512 MiB took 415,000 separate pairs,
against 1,795,000.

**One machine of 32 cores keeps up with `payments` at scale 1.** In one run with
`--nodes 1 --cores 29 --scale 1 --memory 120GiB --epochs 45`, it loaded in 192 s and peaked at 80 GiB. Latency was 115
ms at the median and 592 at worst. Its disk had only 77 GB free, and it saved almost nothing during the timed epochs.

## Beside a fraud team

`scripts/readers-bench.sh SHAPE 0.25 12 20000` runs one node and its clients on 32 cores. The readers flag 100,000
accounts, follow alerts, make 20,000 look-ups and 20 path searches a second, and keep an export running. Cells are the
median / worst of 12 epochs in ms, or the median / p99 of reads. A range spans three runs, and the answers are not
checked.

| Shape | Epochs alone | Epochs with readers | From announcement to alerts | Look-ups | Paths |
|---|---|---|---|---|---|
| `payments` | 32–34 / 36–44 | 49–51 / 53–58 | 15–18 / 23–30 | 6 / 31–32 | 17–19 / 101–105 |
| `identity`, on an earlier build | 40 / 46 | 81 / 89 | 97 / 134 | 10 / 97 | 8 / 132 |
| The aim | | 1.25 times | 20 | 10 | 500 |

A bulk look-up gives 1.2 to 1.3 million accounts a second, against an aim of a million. **Epochs and single look-ups
miss their aims,** and alerts meet theirs only at the median on `payments`.

## Other interfaces

Each figure is from one run.

| What | Set-up | Result |
|---|---|---|
| `tidewater load` of 10M links from CSV | `scripts/fill.sh PROGRAM payments 0.01 8GiB`, with three nodes on 4 busy cores | 13 s and 1.3 GiB in one epoch, 34 s and 3.1 GiB in 11 epochs, or 36 s and 3.3 GiB in 102. |
| A load that is too large | The same with `2GiB`, at scale 0.035 of `payments` and 0.06 of `identity` | One epoch takes 21M and 12M links, which fill 36% of two nodes' budgets. |
| Batches of one row | `scripts/one-row-batches.sh PROGRAM 100`, with three nodes of 8 cores | 50,600 a second, and 0.5% more are not taken. Acknowledgements take 16 ms at the median, and up to 1 s at p99. A node grows to 1.3 GiB. |
| Epochs of 100 ms | `tidewater bench --nodes 3 --workers 24 --scale 0.03 --rate 0.1 --epoch-every 100ms --epochs 150`, on 32 cores | p50 / p99 is 18 / 70 ms for `payments`, and 16 / 35 ms for `identity`. |
| A backlog in Kafka | `acceptance/bench_kafka.py --records 12000000`, with a broker, three nodes and a small graph on 32 cores | 2.18M JSON records a second, or 1.82M from Debezium. The connector takes up to 510 MiB. |
| A backup of 5 GB | `scripts/backup-bench.py --scale 0.1 --epochs 250`, with five nodes on 24 cores, and MinIO in memory | 9.6 s, with no effect on latency |
| A restore of that backup | The same | The cluster serves after 13.5 s, and announces after 17.8 s. |
| A backup of 10 GB, and its restore | `--scale 0.25 --epochs 100`, to a folder in memory, on 32 cores of a busy host | 26 s. The restored cluster serves after 44 s, and announces the same digest after 55 s. |

## Collections beside differential-dataflow

Both systems ran in one process on the same 8 idle cores, with no upload or checkpoints. The graph is random, with 1M
nodes and 2M edges, and each of 20 epochs has 1,000 changes. Each cell is ours / theirs (0.26.1), as the median of three
alternate runs of `cargo run --release -- 3 8 1000000 distances components cycles join` in
`experiments/beside-differential`.

| Job | Load, ms | Median epoch, ms | Worst epoch, ms | Peak memory, MiB |
|---|--:|--:|--:|--:|
| Distances | 505 / 406 | 8.3 / 20.6 | 20 / 60 | 519 / 425 |
| Components | 955 / 952 | 7.0 / 17.5 | 17 / 34 | 746 / 731 |
| Strongly connected components | 2,933 / 3,440 | 36 / 152 | 77 / 451 | 1,579 / 1,782 |
| Three-way join and sum | 1,329 / 707 | 2.9 / 4.6 | 4.6 / 8.0 | 661 / 695 |

[`scripts/collections-bench.py`](../scripts/collections-bench.py) ran each system once on 16 real machines of 4 cores,
with 50M edges and 46 to 103 epochs of 10,000 changes. The digests agreed. Only Tidewater's time includes a client and
durable storage.

| Job | Load, s | Median epoch, ms | p99, ms |
|---|--:|--:|--:|
| Distances | 10.7 / 5.8 | 422 / 758 | 702 / 1,424 |
| Components | 13.4 / 11.0 | 338 / 497 | 420 / 783 |

## Real machines, on the graphs that segments were tuned for


These runs are of an earlier release, with two replicas of 512 workers on 128 machines. They were
[made with `bench`](../docs/performance.md#running-the-benchmark) on quieter machines, and every digest was checked.
**Stall** is the delay added by freezing the largest minority, with the leader, at an arbitrary moment. The 250 machines
ran scale 0.25, and the others scale 1.

| Machines × cores | Shape | Epochs | p50 / p99 / worst, ms | Over 300 ms | Load, s | Stall, s |
|---|---|--:|--:|--:|--:|--:|
| 128 × 4 | `payments` | 300 | 153 / **205** / 241 | 0 | 66 | **9.9** |
| | | 300 | 190 / **247** / 331 | 1 | 82 | |
| | `identity-skewed` | 300 | 176 / **232** / 236 | 0 | 38 | |
| | | 300 | 198 / **247** / 279 | 0 | 47 | **9.9** |
| | `payments`, at twice the rate | 30 | 166 / – / 215 | 0 | 54 | |
| | At three times the rate | 40 | 271 / – / 408 | 8 | 59 | |
| | At five times the rate | 40 | Fell 15 s behind | 40 | 50 | |
| | `payments`, each epoch in one burst | 30 | 324 / – / 468 | 27 | 61 | |
| | `twins` | 30 | 174 / – / 473 | 3 | 57 | |
| | `tree` | 30 | 190 / – / 555 | 1 | 31 | |
| | `hub-loss` | 30 | 231 / – / 1,150 | 5 | 39 | |
| 16 × 4, one replica | `payments` | 50 | 423 / – / 11,069 | 37 | 159 | 65 |
| 250 × 1 | `identity-skewed` | 100 | Fell 32 s behind | 99 | 94 | 30.3 |

On 128 machines, the backlog was gone 10 and 17 s after the stall, and the 65 survivors then took 210 to 430 ms an
epoch. **Sixteen machines, and 250 small ones, fall behind:** they cannot save checkpoints as fast as they compute, and
so refuse input. The journal has the details for [16, 128](traced-runs.md) and
[250](small-machines.md) machines.

The next table shows the median / busiest machine after the load, in the first run of each size. CPU includes
stolen time and the tunnels between machines.

| Machines | CPU busy, % | Connected peers | TCP segments sent a second | The simulator's p50, ms |
|--:|--:|--:|--:|--:|
| 16 | 66 / 83 | 15 / 15 | 50,000 / 87,000 | Not run at scale 1 |
| 128 | 46 / 62 | 127 / 127 | 31,000 / 63,000 | Under 116 |
| 250 | 34 / 88 | 52 / 116 | 4,200 / 16,000 | 264 |
