# What the top costs, and what makes it cheaper

**The rings job.** The top's thread costs about half of what the first port did, by many small steps. That misses the
aim of 0.1 s an epoch by a factor of three or more, so one thread is not enough.

[The experiment](fresh-rings.md) has the terms. A *label* is an open tree's vertex at the top, and a *heavy* label is
one with 24 edges or more, which is a shard's part of a giant.

## The problem

On real machines the first port took 0.5 to 0.9 s an epoch at scale 1, and fell behind from about the fifth epoch.

We traced the prototype's top at scale 0.02, with 60 shards, after 300 epochs. Figures are millions, at scale 1.

| `ordinary` seed | Labels | Totals an epoch | Edges an epoch | Of those, with a leaf end | With no leaf or heavy end | Labels in the largest groups without heavy ones |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 2.3 | 1.2 | 1.7 | 22% | 50% | 78% |
| 2 | 6.1 | 1.1 | 1.4 | 60% | 17% | 14% |
| 203 | 6.2 | 1.3 | 1.7 | 47% | 18% | 11% |
| 22264 | 2.0 | 0.6 | 0.6 | 54% | 28% | 8% |
| 40710 | 4.3 | 1.5 | 1.8 | 39% | 32% | 33% |
| 65548 | 3.1 | 1.0 | 1.1 | 50% | 31% | 29% |
| 71688 | 3.6 | 0.7 | 0.9 | 54% | 22% | 5% |
| 75557 | 4.0 | 1.2 | 1.0 | 62% | 24% | 4% |

So the top heard about as many messages as the epoch had changes, or more. Of the edges, 0.6M to 1.0M were a ghost that
came or went, which no choice of homes avoids: links between strangers cross shards. The rest followed a tree that had
another label.

To time the product's top, we replayed 50 copies of a trace side by side, with a cut every five epochs. The machine was
very busy, so only runs that were side by side can be compared, and a tenth is within the noise.

## What we kept

| Change | What it gained by itself |
|---|---|
| An account counts only at its home, so a ghost changes no totals | Totals fell from 1.49M, 1.41M, 1.70M and 1.47M to 0.66M, 1.02M, 0.97M and 1.14M on four seeds, and all bytes by 4 to 11%. |
| Verdicts follow each repair, and wait on the shard until the close | The time after the close fell from 39, 91, 133 and 127 ms to 20, 26, 75 and 58. All the time went from 0.38, 0.47, 0.72 and 0.83 s to 0.43, 0.30, 0.64 and 0.64. |
| Only trees that share one account move, twice as often | With a sweep of 8, edges fell from 2.2M, 1.9M, 2.0M and 1.3M to 1.4M, 1.7M, 1.7M and 1.2M. |
| The end of each undo log is fetched ahead | 0 to 10%. Undo logs were a quarter of the time. |
| Short lists have no gaps, and neither they nor the undo log branch on the data | 10 to 18%. A simulated predictor missed 5.1M branches, against 8.4M. |
| Changed trees are walked together, and queues fetch in groups | 0 to 7% |
| Above the shards, trees of up to 512 vertices merge at once, and not 32 | A fifth on `ordinary`. On `shuffle`, `join` and `clusters` the time is the same, but up to twice as much of it lies after the close. |
| A large tree keeps its smallest ids from the start | Each shard scanned all its vertices once in about 70 epochs, so among 48 shards most epochs waited for one. In 33 epochs none now does. |

Together, on the same messages, the top went from 0.49, 0.95 and 0.55 s to 0.32, 0.52 and 0.27 on seeds 1, 203 and 8101,
and from 49, 146 and 84 ms after the close to 17, 40 and 15. A second pair of runs was up to a quarter slower on both
sides.

## What we dropped

| Option | Result |
|---|---|
| A tree that loses its root keeps its number, and merges favour the side that shares more | 0 to 6% fewer edges |
| Trees of up to 512 vertices merge at once on the shards too | Shipped briefly. The busiest shard of `new-hub` took 14.5 s against 2.9. We had tried eight shapes, and not that one. |
| No moves | Half the edges on seed 1, but 2 to 6 times the labels, and up to 4 times the placements |
| Repairs after 100, 1,024 or all waiting messages | The same time within a tenth. One repair an epoch halves placements and verdicts, but saves only a fifth, and all of it lies after the close. |
| What the top has told in its trees' own fields, in place of three bitmaps | Nothing measurable in a replay. We kept it, since one bitmap was a tenth of a real top's profile. |
| Two threads in a row: one for the edges, and one for totals and verdicts | A forest with no totals and no verdicts still took 0.27 s against 0.33 on seed 1, and 0.18 against 0.28 on 8101. It would add a hop. |
| A shard that is sent very many rows repairs only once ([the patch](../experiments/rings/swamped-shards-repair-once.patch)) | On `late-graph` the top's time fell from 32 to 14 s an epoch, but the worst epoch after the close rose from 22 to 149 s. |

### Settling trees among the shards

Two rules could keep labels from the top. A *leaf* can report to its only neighbour, and that can be repeated. A label
within some hops of a heavy one can count as part of it. [`contract.py`](../experiments/fresh-rings/contract.py) counts
what would be left, in millions of messages an epoch. It treats all heavy labels as one, and leaves out the protocol's
own traffic, so these are bounds.

| Leaves taken off | Hops absorbed | Seed 1 | 40710 | 203 | 71688 |
|--:|--:|--:|--:|--:|--:|
| Never | 0 | 2.1 | 2.4 | 2.3 | 1.5 |
| Once | 0 | 2.0 | 2.1 | 1.5 | 0.9 |
| Four times | 0 | 2.0 | 2.0 | 1.4 | 0.7 |
| Never | 3, from 100 edges | 0.3 | 1.2 | 0.5 | 0.7 |
| Once | 1 | 1.3 | 1.2 | 0.3 | 0.4 |
| Twice | 2 | 0.4 | 0.5 | 0.03 | 0.1 |
| Four times | 4 | 0.0 | 0.03 | 0.0 | 0.0 |

Leaves alone gain nothing on a dense graph, and absorbing alone leaves all the small rings. **Both together would give
five times the rate.** We did not build that. We estimate seven more hops after the close, each from all to all. It also
needs one heavy ring that all shards agree on, and the loss of that would send millions of labels to the top at once.

Fewer shards do not help: a link between strangers crosses 15 shards in 93 cases of 100, and 60 in 98.

## Wrong guesses

- **We took the top to be bound by memory.** With a fiftieth of the state it took 141 ns a message, against 152. It ran
  about 1,200 instructions for each, and no line had over 3% of the time.
- **We expected most open trees to hang on giants alone.** Between 10 and 37% do.
- **We expected smaller trees at the top to help `shuffle`.** Full at 13k, 51k or 524k, it took the same time. A third
  of its labels change an edge in each epoch, so any tree is cut.

## Awkward shapes

Both jobs ran in the engine, as 32 ranks of one worker in lock step, at scale 0.005 and on seed 1. Ghosts had four
middles. Five epochs count, after five others. Cells are segments → ghosts, scaled to scale 1. These are single runs on
a very busy machine, so times may be off by a third. Every digest of ghosts was checked. Their limits on trees and loads
shrank with the scale, which may overstate `clusters` and `new-hub`.

| Shape | Bytes a change | All CPU, s | Busiest thread, s | Worst epoch after the close, s |
|---|--:|--:|--:|--:|
| `ladder-storm` | 568 → 564 | 113 → 136 | **4.4 → 17.6** | 2.6 → 10.3 |
| `shuffle` | 968 → 442 | 174 → 128 | **8.2 → 22.0** | 5.4 → 26.1 |
| `clusters` | 170 → 247 | 39 → 57 | **1.6 → 4.2** | 0.7 → 1.7 |
| `deep-tree` | 502 → 291 | 70 → 50 | **2.9 → 5.3** | 1.2 → 2.5 |
| `join` | 518 → 283 | 121 → 76 | **5.5 → 9.9** | 2.2 → 5.4 |
| `stairs` | 543 → 291 | 72 → 60 | **2.8 → 4.9** | 1.6 → 4.3 |
| `path-storm` | 679 → 390 | 118 → 103 | **4.7 → 7.4** | 2.2 → 4.1 |
| `chords` | 183 → 193 | 117 → 46 | **5.7 → 8.4** | 3.6 → 3.1 |
| `tree` | 397 → 301 | 44 → 37 | **2.1 → 2.9** | 0.8 → 1.3 |
| `new-hub` | 143 → 176 | 30 → 47 | **1.8 → 2.5** | 1.8 → 1.3 |
| `cycles` | 1,475 → 1,013 | 39 → 28 | 1.7 → 2.0 | 0.9 → 1.8 |
| `nested` | 170 → 155 | 55 → 57 | 2.4 → 2.3 | 1.0 → 0.8 |
| `critical` | 373 → 211 | 53 → 37 | 2.1 → 1.6 | 1.0 → 0.6 |
| `hub-loss` | 358 → 191 | 87 → 54 | 4.3 → 3.0 | 2.9 → 2.8 |
| `pop-up-hubs` | 340 → 171 | 74 → 53 | 4.4 → 2.7 | 3.1 → 0.9 |
| `caterpillar` | 833 → 254 | 182 → 69 | 9.7 → 5.8 | 3.2 → 3.5 |
| `ordinary` | 268 → 130 | 53 → 29 | 2.2 → 1.3 | 1.0 → 0.4 |
| `ageing` | 275 → 185 | 99 → 49 | 4.7 → 2.5 | 2.4 → 1.6 |
| `ladder` | 153,464 → 63,162 | 6 → 4 | 0.6 → 0.2 | 0.3 → 0.4 |
| `twins` | 249 → 122 | 33 → 14 | 2.2 → 0.6 | 2.0 → 0.2 |

**10 of these miss the aim of being at most a fifth slower,** by their busiest thread. Most are long paths or trees
whose links keep changing, so that no grouping lasts and the levels above the shards get much of the graph. At the top
of `shuffle`, every label is placed again in each epoch. More workers would speed up segments on these, and not the top.

`late-graph` misses too. It was run only before the middles, with 16 ranks. The top took 32 s an epoch on average,
against 7 for a rank of segments, all of it in the epoch that removes the whole graph. Its worst epoch after the close
took 19 to 22 s, against 46.

The other shapes were run with 16 ranks and two middles. Their digests were right, and none was over a fifth slower.

## Repeating this

Apply `experiments/fresh-rings/trace-the-top.patch`. The prototype then writes its top's messages to the file that
`TRACE` names. `XH=1` counts accounts only at home, and `XM=1` moves only the trees that share one account.

```sh
TRACE=trace XH=1 XM=2 fresh-rings --scale 0.02 --shards 60 --seed 203 --warm 300 --epochs 16
experiments/fresh-rings/contract.py trace 0.02
```
