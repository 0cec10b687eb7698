# A quick change of leader

**Durability and recovery.** Followers that measure their leader's gaps replace it in 0.4 s, and nodes tell clients when
they may have been cut off. That is a patch, and not yet in the product, since one story fails with it.

## The problem

With a replica in each [zone](zones.md), only the loss of the leader still stops a cluster. Its followers wait for a
second, and then up to another for their turn. Requests are refused meanwhile, and on a timer the next close waits a
second more.

## The options

| Option | Verdict |
|---|---|
| Divide the heartbeat and the election timeout by four | It took 0.3 to 0.4 s on local nodes. But some thirty other waits are multiples of those two, and a machine that stalls for 250 ms would lose its office. |
| Pre-votes | We have them. They stop one follower from deposing a leader, but not a leader's own stall from doing so. |
| **Patience that follows measured gaps** | `experiments/early-elections.patch` |

In the patch, a follower waits 300 ms, and three times the most by which a heartbeat has lately been late. It counts its
own late heartbeats too, and excuses its own pauses. Once a majority has run out of patience, it elects another leader.
The ordinary timer runs on beside that, so a failed attempt costs nothing. Until the ordinary timeout, nodes take
requests and count the old leader as reachable, so clients see only a delay.

## In the simulator

`SEEDS=10 cargo test -p tidewater-sim --test outages -- --nocapture` has three zones that are 2 ms apart, and epochs on
a timer. The victims are frozen or cut off for 8 s, and then come back. Cells are the worst of 20 runs, for clients of
the other machines. An epoch's delay is measured from when it should have been announced.

| Nodes | Victims | Before: epoch or look-up, s | After: epoch, ms | Batch | Look-up |
|--:|---|--:|--:|--:|--:|
| 3 | A machine | 0.2 | 160 | 272 | 200 |
| 3 | The leader | About 3, and requests fail | 411 | 435 | 428 |
| 9 | A machine | 0.6 | 20 | 216 | 555 |
| 9 | A zone | 0.2 | 80 | 215 | 200 |
| 9 | The leader | About 3, and requests fail | 371 | 416 | 555 |
| 9 | The leader's zone | About 2, and requests fail | 371 | 522 | 400 |

No request failed afterwards. The same test has every machine stand still for half of the time, in stalls of random
length. Cells are the elections in ten runs of a minute, and **are the same before and after.**

| Mean stall, ms | 5 | 20 | 50 | 100 |
|---|--:|--:|--:|--:|
| 3 nodes | 0 | 0 | 4 | 25 |
| 9 nodes | 0 | 0 | 6 | 15 |

The first stalls raise the patience to the old timeout, so such machines get no quick elections either.

Those elections were resignations. A leader resigned once its round trips had stood out for 200 ms, and on such machines
each node's do in turn. They must now stand out for a failure timeout. That took the elections at 50 and 100 ms from 56
in 40 runs to none, and the failed requests from 1,465 to none. That one change is in the product.

## Clients of a node that is cut off

On local nodes, a leader that was frozen then cost 0.3 to 1 s, but one that was cut off cost 1 to 2 s. It still answered
probes, so the producer left its batches there until the ordinary timeout.

| Option | Verdict |
|---|---|
| Fail `/servingz` once patience has run out | Every node runs out during an election, and a load balancer would drop them all. |
| Hedge every late request | Under load, lateness is no sign of failure, and copies add to it. |
| **A header on the probe's answer** | Chosen. It follows the measured patience, so congestion silences it. |

A follower sets it when its patience has run out, and a leader when it has heard no majority for as long. That brought a
leader that is cut off to 0.4 to 0.6 s. Its zone still took 1.8 s, since the followers there went on hearing it. So the
leader now tells them. The client's pauses between probes also grow by half, where they doubled.

## What the stories showed

Six failed, and none had a wrong answer. These were the cures.

- **Three in `guesses.rs`** keep four nodes of seven from hearing the leader for half a second. Those now elected
  another before the story had begun. They no longer hear each other either, until the leader is killed.
- **The old leader kept its workers for too long** with a long failure timeout. Its earlier silence had been guessed as
  a fifth of that timeout. It is now the usual guess, less one election timeout.
- **The first checkpoint came too late to fit** on small disks, for a state that is twice its input. The story had
  passed because a slow election counted as work, and so brought a checkpoint. Until there is one, the schedule now
  allows two bytes of state for each of input. The story of a state that has outgrown the disks had relied on that
  lateness, and now puts its first batches in one epoch.
- **Input waited for over 15 s in all** beside a member that never saves. After one seal, the next save was planned only
  5 s later, though 11 epochs were waiting. Saves [within a backlog](catching-up.md) have since made a cure needless.

## On local nodes

`scripts/outages.py --scale 0.001` freezes or cuts off the victims for 4 s, just before a close, and brings them back.
There are three zones, 2 ms apart, with a replica in each. Both clusters ran at once on four cores of a busy machine, at
a raised priority, with the `quick` build and their data in memory. Each row has ten runs, and every digest was right.

| Nodes | Victims | Fault | A run's slowest epoch: median / worst, ms | Worst look-up, ms | Within 1 s |
|--:|---|---|--:|--:|--:|
| 3 | A machine | Frozen | 91 / **5,160** | **5,111** | 9 |
| | | Cut off | 131 / 199 | 102 | 10 |
| | The leader | Frozen | 435 / **3,184** | **3,191** | 9 |
| | | Cut off | 445 / 901 | 753 | 10 |
| 9 | A machine | Frozen | 213 / 565 | 380 | 10 |
| | | Cut off | 249 / 400 | 334 | 10 |
| | The leader | Frozen | 474 / 591 | 531 | 10 |
| | | Cut off | 515 / **1,066** | 847 | 9 |
| | The leader's zone | Frozen | 446 / 659 | 475 | 10 |
| | | Cut off | 534 / 887 | 624 | 10 |

**Three of the 100
missed 1 s.** The two long ones were each the first fault of a round, three epochs after the load. The logs of one show
an early election, and no node that refused requests. We suspect that the frozen node had the only replica that had
finished the load, but did not confirm that.

A first attempt ran four clusters at once, at no raised priority, while the machine's load was three times its cores.
Ten of its 22 faults cost over 1 s, and the worst 5.1 s. The loss of a follower was then as slow as that of the leader.

## The seed that held it back

With early elections, `cargo xtask sim cluster --lossy --seed 10` missed promise 5. Four sound nodes of seven went
through five terms and three generations, and we suspected [a lossy leader](bugs/lossy-node-won-an-election.md). That
was wrong. The terms came from restarts for a job change, and one sound node led for the last 27 s. The members were
[waiting for a save that could never be sealed](bugs/replay-after-a-job-change-stalls.md). Early elections had only
dealt the seed afresh.

| `--lossy`, seeds 0 to 1,499 | Failures | Leaders | Generations | Recovery: p50 / p99 / worst, s |
|---|--:|--:|--:|--:|
| Without early elections | 0 | 5,739 | 10,885 | 5.4 / 11.7 / 19.4 |
| With them | 0 | 5,919 | 10,998 | 5.4 / 12.2 / 17.6 |

Another seed, `--resume --edition 8 --seed 2508`, then missed the 30 s in which its input must be trimmed. A save had
outgrown its guess, and a rest that began just before its deadline ran on for seconds after it. Such a rest now ends at
the deadline.

## The Python client

It waited 2 s for a silent node, and 3 s for a silent stream. Lowering `quiet` would have abandoned every slow look-up.
So it now waits for any reply on another thread, and probes the node after 150 ms. A probe may take three times as long
as replies usually do. Large batches have a measure of their own, since a probe queues behind them. Against stand-ins
for nodes, batches, questions and streams all leave within a second. A subscriber sends about five probes a second.

## A second try

[The ledger's part of the patch](../experiments/early-elections-in-the-ledger.patch) has been brought up to date. At
first the story below still took 51 s, and the 42 others on guesses, detours, stragglers and readiness passed. Once
input was paced, all 66 stories on unsaved work passed with it. So that failure seems to have been the old limit's.

It is still not in the product. Nothing else was run with it, not even `outages`, and its message `OutOfTouch` must wait
for format 20 now that 19 is released. The rest of this list is of the first try.

## What remains

- **`a_slow_replay_and_a_slow_save_do_not_add_up_to_30_s_without_a_new_epoch` fails with the patch.** New input is
  announced after 51 s. It passes if only the patience is turned off, and passed with the patience before the wait for a
  recovering saver was changed. We have not found the cause.
- With its last two fixes, 56 of the simulator's tests and the slowest stories were not run, nor any test of latency.
- The two changed setups of stories need an independent check.
- Early elections have not run on real machines. Above 48 nodes, a change of leader during a close can restart every
  replica, and a leader that stalls for 300 ms now risks that.
- Clusters of over 128 nodes are left out, since a pre-vote there takes hundreds of new connections.
