# The quick gains and increments on 128 machines

**Measuring and testing.** Measure on the target's cluster what the changes to the pause, the roles, the solve and the
checkpoints have gained.

## The question

At edfac79, 128 machines took 725 ms at p50, and 55 s to recover from losing 63. One machine shows neither figure, and
the guard in virtual time has a small graph and no hiccups. So, at scale 1 on 128 machines of 4 cores:

1. What are p50 and p99 now, and which step takes longest?
2. Do increments bring the recovery within 30 s, and what do they cost in latency?

No smaller cluster can say, since 64 machines did not show the regression in every run, and a bare majority of them
would have twice the target's share of the state.

## The runs

All ran on the same 128 virtual machines, in this order, with TLS, two replicas and eight producers on four more
machines. The machines are joined by tunnels that take nearly a core of each. Each row is one run, and runs of one build
differ by about a fifth. The seed was 8101 for `payments` and 8102 for `identity-skewed`. The oracle checked every epoch
of runs 1 and 6, and the other runs gave the digests of run 1.

| | Code | Epochs | p50 / worst, ms | To the close | Apply | Solve | 63 frozen: the stall, and how far behind 40 epochs later |
|--:|---|--:|--:|--:|--:|--:|---|
| 1 | 7ce256e1: as run 2, with increments | 90 | 383 / 559 | 117 | 97 | 143 | 34 s; 26 s |
| 2 | 0615825d: the pause, the roles, a narrow tree, fewer hops | 90 | 394 / 618 | 124 | 79 | 154 | 42 s; 32 s |
| 3 | 773f2bb9: as run 1, with the ledger's mends | 70 | 314 / 471 | 94 | 66 | 139 | |
| 4 | **edfac79** | 90 | **371 / 686** | 110 | 78 | 148 | **53 s; 37 s** |
| 5 | c1fdb0d4: prefetches; four settings of the solver in turn | 80 | 339 / 535 | 85 | 63 | 150 | |
| 6 | The same, on `identity-skewed` | 80 | 397 / 767 | 86 | 71 | 215 | 25 s; 8 s |
| 7 | **46afdb7a:** gentler increments, longer history | 90 | **339 / 624** | 88 | 81 | 141 | **28 s; 9 s** |

Latency is as the slowest producer saw it, before the freeze. Apply and solve are medians in the quicker replica.
Loading `payments` took 109 to 142 s, and 118 at edfac79.

## What they say

- **The recovery is nearly halved, and within 30 s in one run of each graph.** The moment of the fault was not chosen to
  be the worst. The chain was 46 GB for a state of about 30, and every worker still fetches its share.
- **The median gained a tenth, which is within the noise.** edfac79 did not have its bad run here, in which one node is
  root, taker and saver. It still slowed to 400 to 690 ms from epoch 51 on, and the new code has no such drift. But its
  first 30 epochs, at about 320 ms, were as quick as the new code's.
- **Only the close clearly moved:** 110 to 124 ms in the three runs without the ledger's mends, and 85 to 94 in the four
  with them.
- **We guessed wrongly that hops were the cost of solving.** [Four or five hops](fewer-hops.md) take as long as ten did.
  Sending everything to the coordinator took 246 ms against 142 to 160, so its link and its core are the next suspects.
  The guard prices neither.
- **An increment takes 12 to 17 epochs, not two.** All machines were about 45% idle. A node used one core, of which its
  workers had 0.6.

Nothing yet says which node ends each step. That trace should come before any further change to the solver.

## On one machine

Three nodes on 32 cores ran `payments` at scale 0.05 for 20 epochs, alternately, with every answer right. The median was
27.9, 32.1 and 31.2 ms at edfac79, and 27.5, 53.4 and 28.1 ms at 6845488a. The slow run lost much CPU to its host. The
other two took 7% more CPU than edfac79, the load included. That build and run 7 both
[wrote the log without a pause](bugs/records-with-a-time-never-end.md), so they should be measured again.
