# Look-ups in rounds

**The rings job.** Each node gets one message for a round of a look-up's questions, no control thread is on their way,
and look-ups that arrive together share their rounds. That takes a third of the CPU at 200 a second, which misses the
aim, and a sixth at saturation, which meets it.

## The problem

[A look-up of five text ids](cost-of-a-teams-row.md) took 4 to 5 ms of CPU on three nodes, and the aim was 0.5. At 200 a
second it put a thread on a core about 115 times, and the control threads had over half of the CPU. It first asked the
ledger which epoch was the latest. Then came three steps, for the homes, the rings and their counts, and the first step
asked one worker ahead of the others to settle the replica. Each of about 15 questions travelled alone.

## The design

1. **A node publishes its [bearings](../crates/cluster/src/query/bearings.rs) after each step:** who holds each worker,
   which epochs it may answer for, and its term. Other threads ask and answer by those.
2. **The questions that a read has at one moment are a round.** Each node gets its share as one message, and the route
   is woken once, when all have replied. A round goes to one replica, so none is asked ahead.
3. **A round never waits or tries again.** If it is refused or takes 250 ms, its questions go the old way, which knows
   about recoveries, detours and upgrades. So do large questions, and those about older epochs. There are no rounds
   during a rollout or a trial, or before format 20.
4. **The first round shows that its epoch is the latest.** The node guesses, and each reply has its sender's term. A
   majority in the leader's term, with the leader's word that no later epoch is announced, is Raft's read index. It uses
   no clock. If that fails, the read begins again with the ledger's probe, as it always does on over seven nodes.
5. **Look-ups of up to 16 ids share reads.** One read runs at a time, and those that arrive meanwhile make the next.
   They wait at most 2 ms for it, so a busy worker holds up little. This replaced the batches for each worker, which
   served only look-ups of one id.

## What each gained

`scripts/lookup-bench.py` ran the builds in turn on seeds 48213, 7721 and 90455, with 12 workers and 1M links, and
checked every size. They were `quick` builds, on four cores that compilers also used. Cells are the nodes' µs of CPU for
a look-up. At 200 a second, 200 to 290 of those are what the nodes use when idle.

| | At 200 a second | At 2,000 | Saturated | Look-ups a second then |
|---|---|---|---|---|
| Before | 3,579, 3,783, 3,000 | Saturated | 1,012, 973, 999 | 2,300 to 2,400 |
| With 1 to 4 | 1,276, 1,593, 1,170 | 853, 895, 811 | 408, 437, 337 | 5,000 to 8,100 |
| With 5 too | 1,364, 1,096, 926 | 866, 547, 636 | 162, 178, 135 | 9,500 to 11,500 |
| Also answering in place, which is left out | 1,293, 930, 913 | | 126, 118, 115 | 11,500 to 11,800 |

Release builds then ran in turn, three times each, on 32 quiet cores with seed 61877. The old build here is 0.5, and the
new one has other changes too. Threads that wake on idle cores cost more.

| | At 200 a second | At 2,000 | Saturated | Look-ups a second then | Median at 200, ms |
|---|---|---|---|---|---|
| 0.5 | 5,364, 5,564, 5,660 | 3,165, 3,336, 3,114 | 2,075, 2,197, 1,822 | 3,900 to 5,100 | 3.9 to 4.1 |
| Now | 1,831, 1,882, 1,537 | 1,627, 1,617, 1,483 | 252, 256, 210 | 19,100 to 23,300 | 1.4 to 1.7 |

We also read beside `bench --shape team --scale 0.001 --rate 100`, twice for each build, on the four cores. There 200
look-ups a second added 0.19 and 0.26 cores, in place of 0.43 and 0.41. We had feared for look-ups of one id, which now
wait for the busiest worker of their read. But at 3,000 a second their p99 was 55 and 36 ms, in place of 74 and 92.

## What stands in the way

**A look-up that comes alone still wakes about 27 threads, at 30 to 40 µs each.** The network's threads wake 10 times,
those that answer 8, and those of HTTP 9. Three rounds to two other nodes are about 11 messages, and the steps depend on
each other. Half of the CPU is in the kernel, and no function of ours has over 1%. Reads are shared only once they
overlap, which is above 700 a second for each node. So the CPU for each falls little until then.

| Option | Why not |
|---|---|
| [Answer on the thread that has the share](../experiments/answering-in-place.patch) | It gained 1 to 15% at 200 a second, and 15 to 34% at saturation. But the thread that reads heartbeats would wait for a worker's lock, or for the disk. |
| Ask every worker for the ring, and skip the homes | Argued only. A worker that lacks an account searches its open journal for it, so this is dearest under load. |
| Let the look-up travel from node to node | Argued only. It would take about 6 messages and 15 wake-ups, which is still over the aim. On many nodes it would take 15 hops in a row, and it cannot be shared. |

**A wrong guess:** we expected rounds to be enough at saturation. They left 10 wake-ups and 15 questions for each
look-up, and it took whole shared reads to spread those.

## What it costs

A node has as many threads again for quick questions: two for each core, and two more. Up to 4 MiB of shares may wait
for them. A look-up whose node falls silent waits 250 ms longer, and that node is then left out of rounds for 3 s.

## How we know that it is right

The stories in `readers/rounds.rs` try a round from every node, again and again, while each in turn is cut off. They
also ask a paused node, and a deposed leader with its last follower. The simulator's clients do not use rounds. On real
nodes, `checker/run local --fraud` found no violation through partitions, pauses, kills, old disks and resizes.
