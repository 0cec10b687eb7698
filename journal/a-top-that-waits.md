# A top whose repairs place most labels

**The rings job.** Such a top waits for the close, and then plants all its trees anew. `join` and `chords` become
quicker than in 0.5, and `shuffle` remains the slowest shape.

[Virtual cores](awkward-shapes-on-virtual-cores.md) has the method. Figures are at scale 0.005, from single runs.

## The problem

We listed the top's repairs in one epoch.

| Shape | Labels | Messages | Repairs | Placed in all | The last: messages, placed |
|---|--:|--:|--:|--:|--:|
| `join` | 11,500 | 47,000 | 8 | 88,000 | 1,400, 14,700 |
| `chords` | 8,500 | 54,000 | 11 | 94,000 | 2,100, 9,400 |
| `shuffle` | 78,000 | 64,000 | 2 | 163,000 | 840, 74,000 |
| `tree` | 11,000 | 60,000 | 31 | 21,000 | 420, 160 |

On the first three, a few cuts in a deep tree cut off nearly all of it. So the last repair costs the same whether or not
others came before it. Those only made it start later, and sent verdicts that it revised.

## What we chose

1. **The top waits.** If an epoch's last repair places over half of the labels, and over two for each message, the top
   stops repairing before the close. It goes on so while its last repairs place over half. It still applies messages as
   they come, and repairs if they pass 16 for each vertex placed, which bounds what waits.
2. **It then uproots.** To cut off 105,000 labels took 9.7 ms, and to ask each twice whether it could go back took 5.8.
   A third were placed twice, since what was left of the old trees blocked the new ones. So if three quarters of a
   sample would be cut off, one pass [empties every tree](../crates/rings/src/forest/uprooting.rs). The trees are
   planted again from their old roots, and so keep their aliases. The sample also lets the top find out that the graph
   has calmed down.

Cells are the p50 / the top's CPU for an epoch, in ms. The last column includes finding heirs without a sort, which was
a tenth of the top.

| Shape | 0.5 | With large pieces | And waiting | And uprooting |
|---|--:|--:|--:|--:|
| `join` | 14 / 17 | 20 / 35 | 13 / 12 | 12 / 15 |
| `chords` | 18 / 21 | 16 / 36 | 9 / 11 | 8 / 11 |
| `shuffle` | 20 / 40 | 67 / 70 | 51 / 52 | 33 / 35 |

The last column ran while the machine was busier, and its other workers took up to half as long again. The first epoch
after a load or a restore does not know to wait.

## What failed

| Option | Result |
|---|---|
| Small trees above the shards, so that a cut costs little: full at 64, 256 or 2,048 | `shuffle` took 51, 98 and 78 ms against 67, and `join` 32, 34 and 24 against 20. With 64 the last repair placed only 9,000, but seams and 3,800 aliases cost what that saved. |
| Gaps between ranks, so that an orphan can hang from a sibling ([the patch](../experiments/rings/gaps-between-ranks.patch)) | About 5% less CPU on `hub-loss` and `ladder-storm`, which is within the noise, and the same worst epoch |
| Hang a large piece back on by any link, and lower the ranks from there to the root ([the patch](../experiments/rings/grafts.patch)) | `hub-loss` took 10 to 25% less CPU, but its slow epoch took 43 to 108 ms against 64 to 75, and later ones up to 71 against 10. We infer that a graft leaves most of a tree on one long path, and that a cut of that is often not grafted. |

## What stands in the way

**`shuffle` gains a label for each cut, and never loses one.** At scale 0.02 the top has 28,000 more in each epoch, and
the last hundredth of an epoch's changes gives about half of them another ring. So its latency rose from 27 ms in epoch
2 to 177 in epoch 15, and goes on rising. Release 0.5 stays at 33, since it keeps moving accounts together, for 1.8
times our CPU and 3.7 times our bytes.

Two fifths of the top's time is now the planting, which follows a cycle from one cache miss to the next. Many seeds at
once would overlap those, but give every label a new alias. The cure is fewer labels, and we built neither way to it:

- **Move trees that share two accounts.** We estimate 400,000 accounts an epoch at this scale, for a third of the
  labels. That is more than all of 0.5's CPU, and so needs a signal that spares ordinary graphs.
- **Give a label its neighbour's class,** which moves no account. The top would shrink, but each middle would still tell
  a fifth of all labels after the close.

**`hub-loss` has one slow epoch in 20.** Each shard's part of the giant hangs from its ghost of the hub, so the hub's
last links take nearly all of it along: 64 ms against 20 in 0.5.
