# What made epochs late on 128 machines

**Measuring and testing.** Take the ledger's snapshots just after an announcement, and send each vote with its last
batch. Leave the close and the announcement as they are.

## The problem

In the [sixth traced run](traced-runs.md), 6 epochs of `payments` and 9 of `identity-skewed` took over 300 ms. Only
seven epochs had traces from every node, since one epoch's come to about 15 MB. Three of those were late. For the rest
we had only each node's timings.

## A usual epoch

| Ms from the first vote | `payments` | `identity-skewed` |
|---|--:|--:|
| The members end the input, on the leader's forecast | 21 to 26 | 21 to 24 |
| The close is final | 61 to 79 | 76 to 81 |
| All changes are applied | 95 to 133 | 120 to 129 |
| The epoch is solved | 143 to 180 | 205 to 261 |
| Announcing then takes | 26 to 29 | 34 to 40 |

**We had guessed wrongly that the close was worth shortening.** Nothing waits for it to be final until the epoch is
solved.

## The late ones

| Epochs | Cause | Evidence |
|---|---|---|
| `payments` 267 | The leader took a snapshot of the ledger between the commit and telling anyone. | Traced: a turn of 125 ms, then a write to the log of 115 ms. Two followers' turns took 67 ms. |
| `identity-skewed` 246 | One vote came 48 ms late, through a machine that had 1.2 of its 4 cores stolen. That producer's batches had left the machine, but its votes had not. | Traced |
| `identity-skewed` 207, and six more | Solving took 120 to 140 ms, with a second flood of records. | One traced, and the others by their timings |
| `payments` 51 to 53 | One replica was being replaced, and the other was slow. | Timings |
| `payments` 23 and 37 | Probably snapshots. By the log's indexes, the nodes took their first in about epochs 25 to 55. | Inferred |

Nothing shows why the late epochs of `identity-skewed` bunched at 120 to 128.

## Snapshots

| Option | Verdict |
|---|---|
| Encode on another thread | The state would first have to be cloned, on the same thread as now. Not built. |
| Take them less often | That makes fewer epochs late, and restarts longer. Not built. |
| **Take one early, 50 ms after an announcement, once seven eighths of its entries are in** | Chosen. It costs up to a seventh more snapshots. With no announcement, one is taken as before. |

## What the next run showed

In the [seventh run](traced-runs.md), p99 was 247 ms on both graphs. The machines and the solver had changed too, so we
cannot say what these two changes gained by themselves. The feeders now report on the 28 slowest epochs of each run.
In those, no turn of a control thread took 50 ms, and no epoch's votes were over 22 ms apart.

The slowest epoch of each graph came while one replica replayed after a swap, and the other ran alone. Eight slow epochs
of `payments` had [no forecast](bugs/no-forecast-after-a-batch-was-sent-twice.md). Batches that arrive just as a save
begins take 150 to 250 ms to be acknowledged, which is late enough for clients to send them again.

## What we left alone

- **The announcement is near its floor.** It is two rounds of four hops and a sync. A round took 10 to 12 ms on quiet
  machines, and 12 to 17 while the workers began the next epoch. To hold that work back would gain about 5 ms.
- **Batches wait 25 to 35 ms at their feeders** before they are logged. Only a forecast of every entry would end that,
  and each forecast can cost a recovery.
- **The benchmark's producers were up to 12 ms apart,** because each starts its schedule when it hears of epoch 0. The
  epoch waits for the last, and its latency is counted from the first. That is part of every figure that we report.
