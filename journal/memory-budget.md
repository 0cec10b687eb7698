# Refusing input before memory runs out

**The real machine.** Refuse input by a forecast of what the fewest nodes would need, made from the size of the process.

Each node forecasts what it would need if failures left it the most workers that they can, with all acknowledged input
computed. Input is refused while any forecast is over 75% of the smallest budget.

## The problem

We sent random links to three nodes, and killed any whose resident size passed 800 MiB, as a cgroup would. All three
were killed within 8 s: after 3.8M rows in one open epoch, and after 6.9M with timed epochs. They were killed again
within 6 s of each restart, because an acknowledged batch must be replayed. The only backpressure was on the engine's
mailboxes, and an operator that moves records into a queue or table of its own empties those.

## What a row costs

We expected a constant of about 4 bytes of memory for each byte of input. These are 5M rows, 85 MB, on three nodes that
begin at 42 MiB each. Sizes are one node's, in MiB.

| Links | Epoch | Still open | Peak at the close | Settled | Restored on two nodes |
|---|---|--:|--:|--:|--:|
| Among 4M accounts | First | 218 | 366 | 221 | 332 |
| Among 4M accounts | A later one | 717 | 748 | 279 | 499 |
| Between new accounts | First | 330 | 712 | 457 | 684 |
| Between new accounts | A later one | 1,021 | 1,367 | 671 | 1,103 |

So one job takes from 12 to 49 bytes for each byte at its peak, and `payments` takes under 4. Half of it can come after
the close, when nothing can be refused any more.

## The options

| Option | Verdict |
|---|---|
| Operators report their sizes | Argued only. It misses any job that forgets to, and the allocator's waste, which [was two fifths of a node](node-memory.md). |
| Count in the allocator | Argued only. It costs every allocation, and the kernel kills for resident pages, not for live bytes. |
| Refuse above a fixed part of the resident size | Too late. From the table, survivors need 1.5 times as much, and the close 2.1 times that. |
| Add a constant for each byte of unfinished input | No constant will do: 49 would refuse `payments` at a tenth of what fits. |
| **Measure the process, and learn each epoch's cost for a byte as it is computed** | It needs nothing from the job. It is an estimate, so it needs margins. |

Each replica holds its own copy, so replicas are not added up. But one carries on with three quarters of its nodes,
which is fewer than a majority, and so that is what must fit. A checkpoint records the size of a worker, so that a
cluster that has restarted refuses input before it has restored anything.

## What failed

The trial was to send until refused, and never stop sending. Meanwhile we killed a node, closed the epoch on the other
two, and restarted those together, in four workloads with budgets of 400 and 800 MiB. It broke four versions.

1. **A replay looked cheap.** Rows that the operator had queued but not yet expanded counted as computed, so the
   estimate fell, 0.8M more rows came in, and both survivors were killed. Busy workers may now lower it only slowly.
2. **A restarted node knew nothing for 100 ms,** until its first measurement after reading the ledger. We think that is
   how 0.8M rows got in. The forecast of a node without workers is now made at every step.
3. **Small nodes grew by 3.2 times at a close,** and we had allowed 1.75. Allowing more for all would refuse `payments`
   at scale 1, so the rest is an allowance of at most 256 MiB.
4. **A restore with a replay reached 807 MiB,** once, and at most 742 in 36 more tries. That allowance now grows with
   the settled state too, and a node that is short gives free memory back at once.

We also erred the other way. Letting only idle workers lower the estimate kept a `bench` load refused for much of its
time, at a third of its budget.

In the last run of that trial no node was killed, and the highest peaks were 684 of 800 MiB and 302 of 400.

## What it costs

A cluster of three stops at about 45% of its budgets. For a one-node `bench`, we scaled both the load and a machine of
125 GiB by 0.06. Both shapes loaded and were right, with a few hundred brief refusals while the workers were behind.
`payments` came to a forecast of 5,676 MiB against a limit of 5,760, of which 256 would not grow with the scale. So we
expect about 88 GiB against 94 at scale 1. **We have not run that,** and a job that takes a tenth more would be refused.

## Shrinking the state

Removals are refused like any input, since the engine cannot tell which rows shrink a job. In the main job, removing a
link that is not there adds one with a negative sum. We weighed a flag by which a client promises that a batch shrinks
the state. But removing half of the links first *raised* a node from 414 to 481 MiB, and only a restart brought it down,
to 373. So an operator must make room in any case, and [the runbook](../docs/runbook.md#short-of-memory) has them raise
the budget for a while. Adding two nodes to three cleared a refusal as soon as they had joined.

## What it taught us

Admission is a promise about the future, so it needs a forecast and not a reading. And a limit has to be tested with a
producer that never gives up: every hole that we found was a moment in a recovery when the node seemed to have room.

## Believing measurements

Sixteen machines refused the target's load with a fifth of their memory in use. Most of the forecast was reserved for
input that was still queued, and a client that met it was sent away for a second. Such a batch now waits in the node.

Once the job [loaded by sorting](loading-by-sorting.md), a close multiplied a large load by 1.28 to 1.53, over four
shapes. One node with a sixteenth of `payments` had grown to 3,318 MiB at its close, and an allowance of 1.75 gave it
room for about 3,400. So growth beyond 1 GiB, and beyond what reworking the old state could explain, is now allowed 1.5.

We weighed raising the limit from 75% to 85%, so that small nodes could also fill 70% of a majority's budgets. But a
full save adds a fifth or more to a node, and 85% and a fifth is over the budget. By the formula, a node of 16 GiB fills
73%, and one of 2 GiB about 62%.

## The rule in full

Each node has a memory budget: its `--memory`, or else its cgroup's limit or its share of the machine. Each also
forecasts what it would need once all acknowledged input is computed, if failures left as few nodes as may have to hold
the job. That is a bare majority, or three quarters of one replica's nodes if there are several replicas. A batch that
would take a forecast over 75% of the smallest budget gets `429`, unless it may fit once earlier input has been computed
and measured. It then waits for that. The forecast counts what other nodes are
accepting at the same moment, but not the input of epochs after the open one, which is
kept small. So a node may use well under half of its budget when that happens.
A node that is idle and under the limit lets the reservation for its next rows pass it by a sixth of the budget, or 64
MiB if that is less. It always leaves the process 40 MiB for itself. A batch that would not fit under the limit beside
those, even in an empty cluster, gets `413`, and a cluster that has had no input takes any other. Closes, announcements,
reads and checkpoints go on.
