# One replica or two

**Durability and recovery.** Two replicas hide a lost machine, at twice the state. They are the default from 16 hosts
up.

Two replicas hide a lost machine almost completely, for 1.5 times the CPU and 1.7 times the memory, so they are the
default from 16 hosts up.

## The problem

With one replica, losing a machine costs a [generation](generations.md): 2.5 s to notice, then a
restore and a replay. On 16 machines that was 7 s, and no tuning brings it near 300 ms.

## The design

A job's output is a function of the ledger, so a second copy needs nothing but its own generation
over the same ledger. There is no protocol between replicas. Each node announces the first completion
that it hears of, and compares the digests of the rest.

- **Fixed homes.** Nodes are dealt to replicas by id. Balancing the survivors across replicas would
  restart the healthy replica at the very moment that it is needed.
- **Stop, don't merge.** A replica with under three quarters of its home stops, and its nodes idle. Only when none can
  run, or [the last has a long recovery ahead](bugs/a-long-recovery-left-survivors-idle.md), are all the survivors made
  into one. The three quarters is a guess at how much spare memory an operator leaves.
- **One checkpoint for all.** Any replica restores from it. At first the one furthest ahead saved it, which between
  epochs is a tie, and so was nearly always the last. If the other had a slow machine, both were handicapped. Now the
  one that was first in the fewest of the last 32 epochs saves, if it keeps up. Sealing trims the ledger, so it waits up
  to a minute for a replica that is behind, unless the replay is a long one. One that is overtaken anyway starts again
  from the new checkpoint.
- **The laggard gives way.** It restores between the other's epochs, and its backlog shuts no door.

## What we measured

First, 16 processes on one busy machine, at a two-hundredth of the target. A paused follower cost 5,135 ms with one
replica and 176 with two. But memory and CPU were mostly each process's overhead, which hid the cost, so we kept one
replica as the default. Then 16 real machines at their share of the target (`payments` at 0.125, the hot account at 10%,
all 635 digests right):

| | One replica | Two |
|---|--:|--:|
| Latency without faults, p50 / worst | 84 / 143 ms | 64 / 109 ms |
| CPU of all nodes | 5.4 cores | 7.9 cores |
| Memory of all nodes | 12.8 GiB | 22.0 GiB |
| Worst epoch when a follower is paused, or killed | 10.5 s, 4.2 s | 192 ms, 107 ms |
| The same for the leader | 7.9 s, 8.6 s | 1.4 s, 1.0 s |
| Worst epoch when a node is taken back | 2.6 to 4.6 s | 379 ms |

We had expected two replicas to be slower, with twice the work on each node. Here they were not. These machines are
mostly idle, an epoch among 8 nodes has fewer to wait for than among 16, and the client gets the quicker of two.

A second visit gave 75 / 143 ms for one replica, 97 / 178 for two and 106 / 230 for four, on machines whose speed
changed by nearly half between runs. A node's median CPU was 38, 54 and 68% of a core. So two may cost some latency
after all. Four took 36 GiB against 22, and 56 s to load against 30, and we did not try them under faults: two already
hide any one. [A third visit](runs.md#stragglers) had two no slower than one. At the full load on busy
hosts they were [far better in the tail](crowded-machines.md).

## The choice

Two, from 16 hosts up. The price is capacity: the state must fit on three eighths of the nodes, not a bare majority, and
a cluster that is short of CPU with one replica will be shorter with two. There, pass `--replicas 1`. Small clusters
keep one, since half of five nodes is no cluster.

## What the faults showed

| Fault, in the first run and after the changes below | One replica: back within 300 ms after, s | Two: worst epoch, ms |
|---|--:|--:|
| A follower is paused | 14, then 6.8 | 192, then 193 |
| A follower is killed and restarted | 5, then 4.7 | 379, then 122 |
| A follower's network is slow | 26, then 10.1 | 350, then 206 |
| The leader is paused | 9.6, then 7.6 | 1,388, then 1,116 |
| The leader is killed | 11, then 7.1 | 1,011, then 1,146 |
| The leader's network is slow | 13, then 8.8 | 2,256, then 304 |

- **A slow disk costs nothing,** on a follower or the leader.
- **A slow network cost little until a checkpoint began.** The node sat at about 200 ms an epoch, under the limit. Then
  the checkpoint filled its link, epochs took 4 s, and waiting for three slow ones took 6 s. Now one stalled epoch is
  enough, if the node's round trips are 50 ms beyond three times the median.
- **A leader with a slow network delays both replicas,** because they share the ledger. It resigns, but the others then
  waited a second for its silence, which made 2.3 s. Now it tells them.
- **So does a producer's node.** The client had moved its batches off the slow node, but not its closes, because the
  node still answered probes. That was the epoch of 350 ms. A close now goes to a second node after 100 ms in any case.
- **With one replica, the replay was the largest part:** 5.7 s of the 10.5.
  [Checkpoints now come sooner](slow-recoveries.md#making-it-cheaper).
- **We did not explain the 379 ms,** in which one producer's acknowledgement took 315 ms, nine seconds after a killed
  node had restarted. It did not recur.
