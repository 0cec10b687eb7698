# Foretelling real machines from one

**The real machine.** Simulate the time that other tenants steal, and count the job's barriers, hops and bytes. Both now
foretell that ordinary graphs fall behind on 128 machines.

## The problem

We reported that the target was met, and then two ordinary graphs fell minutes behind on 128 machines. On one quiet
machine the same graphs took 74 ms. The latency simulator knew only our own graphs, and one slow machine. These are the
real runs of release 63785029, one for each figure. Other tenants took 0.3 of the median machine's 4 cores, a core of
one in ten, and two of the worst.

| Graph | p50 / worst, ms |
|---|--:|
| Identity | 305 / 491 |
| A wallet app's | 1,258 / 9,240, and in another run 66 s behind after 98 epochs |
| A payroll's | 150 s behind after 98 epochs |

We cannot generate the last two, so `ordinary` stands in for them. It draws graphs of their family from a seed.

## Noisy machines

`crates/sim/src/noise.rs` draws each machine's loss from a log-normal distribution through those figures. Its logarithm
drifts, with a memory of two minutes. That span is a guess from "stale within minutes".

The open question was what a stolen core does. Taken as a quarter of the machine, it would slow the worst machine only
twofold, and the median by 8%. But time is stolen only while a machine wants it, and the median node used 1.0 core. So
we let a machine that loses a core run at half speed, in its packets as in its work. The median then loses 23%, and the
worst 68%. Nodes are told their loss, so spares, shares and handovers act as they really would. Nothing was fitted to
the runs below.

`cargo xtask sim latency --machines 128 --epochs 12 --slowdown 2`, with and without `--noisy`:

| Shape, seed | Quiet: p50 / worst, ms | Noisy | Real |
|---|--:|--:|--:|
| `identity`, 1 | 260 / 271 | 377 / 407 | 305 / 491 |
| `identity`, 2 | | 366 / 383 | |
| `ordinary`, 1 | 592 / 693 | **3,144 / 4,002,** and input waited 1 s for a save | Behind |
| `ordinary`, 2 | | **2,958 / 5,581** | |
| `ordinary`, 3 | | **3,410 / 5,616,** and input waited 22 s | |

So the graph makes an epoch late, and the noise takes it past a second, after which the backlog feeds itself. That is
what the real runs showed, down to input that waits for a checkpoint.

The simulator is a fifth too slow on `identity`, and its worst epoch too good. `--slowdown 2` was set by real machines,
which had some stolen time already, so that part is counted twice. Without it the noisy run takes 141 ms. A simulated
machine is slowed evenly and never stands still, which is why the tail is short. These runs are of a later commit than
the release, with the same algorithm.

`scripts/scorecard.py --noisy` applies the same schedule to local nodes, by stopping each for its share of every 20 ms.

## The yardstick

`cargo xtask sim lockstep` runs the job as 52 ranks in lock step. A phase is foretold to take 82 ms, 7.3 for each hop in
which a quarter of the ranks get records, and 29 for each MB that reaches the busiest rank. Those prices were fitted to
nine stages of the real runs above, so agreeing with them proves little.

The prototype put counters all through the job. This one reads only the packets and the root's frontiers, so it costs
the product nothing, and survives changes to the job. It finds the prototype's 2 barriers and 15 hops on `identity`.

| At scale 0.05 | Barriers | Hops | MB at the busiest | Latency, ms | An epoch once behind, ms |
|---|--:|--:|--:|--:|--:|
| `identity` | 2 | 15 | 1.9 | 339 | 579 |
| `identity-skewed` | 2 | 16 | 2.8 | 369 | 657 |
| `payments` | 2 | 15 | 3.9 | 393 | 650 |
| `ordinary`, 1 | 5.8 | 48 | 16.7 | 905 | **1,908** |
| `ordinary`, 2 | 5 | 38 | 6.6 | 578 | **1,333** |
| `ordinary`, 3 | 5 | 31 | 5.7 | 549 | **1,283** |

An epoch that takes over a second once behind never catches up. Bytes are multiplied up to scale 1, and so is whatever
does not grow with the scale. At scale 0.02 `identity` is foretold 351 ms, and at 0.002 the figures mean nothing.
Compare runs of one scale.
