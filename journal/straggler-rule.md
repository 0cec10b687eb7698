# One rule for stragglers

**Durability and recovery.** Relieve a node once the lateness that it has caused exceeds the cost of moving, and charge
nobody under shared load.

Relieve a node once the lateness that it has caused exceeds the cost of moving, and charge nobody while the whole
cluster is under load.

## The problem

On 128 busy machines of 4 cores, with no node failing, the leader started 9 to 40 generations in a run. In four runs of
five both replicas were restoring at once, and announcements stalled for 6 to 15 s
([stragglers](stragglers.md#on-128-machines-relief-feeds-on-itself)). There were three rules for relief, each added
after a measurement, over six measures of being slow. One of them needed no late epoch at all. We had guessed that a
restore made nodes look slow, but had logged no reasons.

So we first made it happen in a story. Its machines got links of finite speed, on which an urgent message waits behind
at most 100 ms of bulk. There are 48, in two replicas. Every fifth has a narrow link, which an epoch's own messages
never fill.

| `cargo test -p tidewater-cluster busy::` | Old rules | New rule |
|---|---|---|
| A load of 64 MiB, and no failure | 6 needless generations, and an election | None, and no election |
| One process is killed | 8 generations instead of 1; an epoch of 1.9 s, though one replica had no fault | 1 generation; no epoch of a second |

With 32 machines the second story gave only 3 generations, and an epoch of 0.4 s. The old limit on relief was an eighth
of the nodes, so the cascade grows with the cluster, which is why 16 machines had never shown it.

## The rule

A member whose signals stand out is charged for the time in which its replica is late. It is relieved when that exceeds
the restore and the replay. [crates/cluster/README.md](../crates/cluster/README.md#a-node-that-is-slow-but-never-dead)
has the details. It is the rule that we already had for a machine short of processor time, and the other two turned out
to be cases of it:

- *A choked link is acted on after one stalled epoch.* A stall runs up a second of lateness each second.
- *A very slow link is acted on with no stall, if recovery is cheap.* A move that ends within the latency target costs
  clients nothing, so any delay exceeds it. That rule's reason was that the next checkpoint would choke the link, which
  [it no longer does](background-budget.md).

A node is now held against the worst of the best seven eighths, and not the median. Among 128 busy machines some are
always three times worse than the median, and no more than an eighth could be relieved anyway.

## Telling load from slowness

This was the hard part. The measure is `cargo xtask sim cluster --overload --unmeasured`, which loads clusters whose
links, disks or processors are all capped alike, and fails a seed if that causes any election or generation. Other parts
of the system changed between the rows, and some of the elections were Raft's own, so the counts are rough.

| What excuses a node | Seeds with an election or a generation |
|---|--:|
| A recovery, a marked bulk load, or its own uploads | 11 of 100 |
| The same, or its having fed far more than its share of the input | 19 of 200 |
| **Nobody is charged while an unfinished epoch has over twice the usual input, or some node cannot store its input in time** | 1 of 200; then 6 of 800 |
| That, with the fixes below and [in the transport](finite-resources.md) | 0 of 300 |

**We first tried to say which nodes a load explains, and were wrong twice.** A load hits the node that takes it in, but
also the one that reads a large batch for the other replica, the one that has a worker more than the rest, and the one
that receives from two busy senders. Each excuse left the next case, and the excuses together would have shielded every
producer's node for good. The question that works is about the input and not the node: has this much been usual, or
managed on time? If so, something has become slower. If not, that is reason enough.

Smaller things that we got wrong:

- Nodes with under three workers said that their load was zero, since it could not be judged. That made the baseline
  zero, and the one node with three workers stood out.
- Among three nodes, one clogged peer's answers came in bunches and were most of the leader's samples, so it resigned.
  No peer may now supply more than half.
- A slow client, or a slow leader's late commits, at first counted as shared load, and so would have turned relief off
  for the whole cluster. We found both by reading.
- The cost of moving included the straggler's own slow epochs, so it grew almost as fast as the score. Relief then took
  25.8 s in the table below. A late epoch now counts as much as the last that was on time.

## What it costs

Three nodes with one replica, 32 MiB of state and an epoch each second, in the stories' world. The times are simulated,
and run until the new generation starts.

| Fault | Old rules | New rule |
|---|--:|--:|
| A machine vanishes | 2.5 s | 2.5 s |
| One node's packets wait up to 400 ms | 6.7 s | 3.9 s |
| They wait up to 94 ms, and epochs are still on time | 3.1 s | 8.8 s |
| Its workers run only every 400 ms | Not in 200 s | Not in 200 s |

The last row is a gap in the signals, old and new: that node's workers are busy for under half of the time. In the
simulator's storms with `--straggler`, the slow machine is now relieved in 21% of runs, against 49%, since much of a
storm is recovery. Recovery after the storm is as quick: p50 / p99 of 7.1 / 17.9 s over 600 seeds, against 7.1 / 16.4
over 300. With `--starved`, a machine that claims to lose 70% of its processor time is relieved in 17% of runs, against
5%, since it is charged for stalls that other faults cause.

## Beside a replica that is on time

A straggler beside such a replica was charged only for being a whole period behind, and had to run up the cost of a
restore and a replay. So a member that made every epoch take 900 ms kept its workers for good, though that move costs
clients nothing. It now goes once its replica [is losing the race](losing-replicas.md). In the stories' world, a starved
member of eight nodes goes after three or four epochs.

## What is not known

**This has not run on 128 machines.** Nor has a real slow link been relieved by it: the machine that we had could not
delay one process's packets. Stopping one of eight real processes for 180 ms in every 200 left most epochs on time, and
neither the old rules nor the new relieved it.

On one overloaded machine, 32 real processes in two replicas loaded a graph and ran 40 epochs with no needless
generation, twice, though one run had an epoch of 2.7 s that we did not explain. The old program had no needless
generation either, so that shows nothing about the cascade.

Under a load that never lets up, no straggler is relieved. A node whose link is too slow for its own producers' input
passes for such a load.

## Do those that are not relieved break a promise?

We tried each kind on nine nodes in the stories' world, for two minutes, with at most one epoch a second. Every digest
was right.

| Fault | Slowest epoch | Relieved |
|---|--:|---|
| None | 0.1 s | |
| A node's few workers run every 0.8, 4 or 10 s | 0.8, 4 or 10 s | No |
| They do not run at all | It waits for them | No |
| A node is sent 4 Mbit/s of input, and its link carries 10, or 3 | 0.3 s | After 9 s, or not at all |
| That input on links of 20 Mbit/s, and one node's packets wait up to 0.4, or 1.6 s | 0.9, or 4.8 s | After 12, or 28 s |

Once workers that had stood still for two minutes ran again, the next epoch took 0.1 s. So slow workers make epochs
late, as the promises allow. But ones that stand still stall them until an operator steps in, which is
[an open bug](bugs/frozen-workers-stall-every-epoch.md). We did not find a load that shielded a slow network for good.

**We left the rule as it is.** Workers that stand still, on a node that has under three, look just like one long step of
the job. To restart that would repeat the step elsewhere, and one that is longer than the patience would never end. An
operator who stops the node ends the wait. The test is
`stragglers_that_are_not_relieved_make_epochs_late_and_nothing_worse`.

## What was not merged

The three signals stay, each for the reason in [stragglers](stragglers.md#what-to-measure), but only as evidence of
*who*. Stolen time also still decides who gets fewer workers in a generation that is starting anyway, which costs
nothing and [shortened a recovery](slow-recoveries.md). Flap damping stays, since it is also for nodes that crash:
without it one flapping node [caused 25 generations](generations.md#who-is-gone). A slow leader still resigns at once,
since an election is far cheaper than a generation.
