# Starting on entries that are not yet final

**Progress and the engine.** A large cluster computes on batches and closes as soon as they are logged, and checks
later.

## The problem

On 128 machines, 88 of an epoch's 339 ms passed before the members had closed it. [The trace](epoch-trace.md) showed
that they had held the closing entry for 32 to 66 ms of that, waiting to hear that it was final.

## What we tried

On 128 machines in [virtual time](latency-guard.md), with one seed and 14 epochs. Seeds differ by about 5%.

| | Close | In all |
|---|--:|--:|
| Wait until the entry is final | 29 | 151 |
| **End the input when the close is logged** | 6 | 133 |
| The same, without the three small changes below | | 138 |
| Without only the takers' direct notice of a commit | | 136 |
| Without only the shorter wait for more batches to share an entry | | 131 |
| Without only a hold of the last 45 ms of batches for the closing entry | | 133 |

The small changes are within the noise. The hold was a wrong guess, and is gone: on real machines it left the workers a
backlog at the close. So we then fed **each batch as it is logged**. Applying fell from 21 to 15 ms, the median from 131
to 129, and the worst epoch from 164 to 142.

At first the replica that saves the checkpoint did not guess, so that one replica would always be right. But on real
machines the slowest epoch was one that this replica served alone. Now every replica guesses, though
[one ignores forecasts](bugs/wrong-guess-restarts-every-replica.md).

## What we chose

A member keeps an epoch from completing until it has found that the final batches and time are those that it used. If
they are not, its replica gets [a new generation](generations.md). We built no undoing for this, since only a new leader
that replaces a logged entry makes a guess wrong. The price is that such a change of leader can now stop every replica
for a recovery. So no member guesses unless there is a checkpoint to recover from, and no damage is known.

A wrong guess might make the job panic. That cannot halt the cluster: only a repeated failure does, and no member
guesses from a first failure until a checkpoint covers its epoch.

Clusters of up to 48 nodes do not guess. Their rounds are short, so they would gain little.

We did not start on batches before they are stored. A producer may send a batch to two nodes, so wrong guesses would be
routine. Nor did we shorten the announcement, which still waits for the digest to be final.

## Tests

`sim cluster --guesses` loses some entries after they have been logged. It passed 100 seeds, with 158 wrong guesses.
One [bug](bugs/early-start-had-no-time-of-close.md) was found by reading.
