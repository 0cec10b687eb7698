# Rings from segments

We built a second algorithm, which keeps 32 of 35 hostile graphs within 300 ms where the first keeps 5. It is not the
default yet, because on 128 machines it takes 420 ms for an ordinary epoch, against 140 to 220.
[rings.md](../docs/rings.md) explains it.

## The problem

The job sent a message for each account that changed ring, and took a hop for each link of a chain. Fraudsters choose
the links. Two cuts in a ladder of 1.2M accounts took 328 s. Giant rings that merged and split fell 9 to 21 s further
behind in each epoch, at an eighth of the target. When we made [35 such shapes](awkward-shapes.md), the job could not
finish 20 epochs of 27 of them in a minute, at scale 0.1. Every earlier cure, such as [ranks](ranks.md) and
[remembered branches](large-pieces.md), had removed one case and added a module.

## The options

| Option | Evidence | Verdict |
|---|---|---|
| Keep the ranked trees, and recompute everything when an epoch runs long | A load takes 30 s at scale 0.1, and 90 s at scale 1 | It bounds the harm at 300 times the target. Not built. |
| Keep links at their owners, under a spanning forest with sketches | Argued | A removed tree link needs a sum over a subtree, which is spread over all workers: a hop for each level. Not built. |
| Segments that move *before* the announcement | Simulated in lock step, at 4M accounts: up to 311 hops and 3.9M accounts moved in an epoch | The same cliffs, in other shapes. |
| **Segments that are solved where they lie, and move later** | The same simulation: 28 shapes in at most 37 hops, with 9 messages a change against 5.8 | Built. |

The simulation had no network, checkpoints, look-ups or negative sums. The product departs from it in five ways. These
were argued, not raced.

| The simulation | The product | Why |
|---|---|---|
| Contraction in rounds: 6 to 21 barriers an epoch | A union-find that runs free, and 3 barriers | A barrier costs [5 times a hop](runs.md#on-30-machines-of-8-cores) on real machines. |
| One worker finishes once few edges remain | A set that grows *heavy* reports to the coordinator at once | Knowing that few remain takes a barrier. Weight is known locally. |
| Each segment is an object | Segments share *blocks* of compact arrays | Scattered, a `shuffle` epoch took 270 ms a core; a pass over arrays takes 16 to 37. Most rings are a few accounts. |
| A hub's links are hashed into buckets, which its owner counts | A vertex that fills up splits its *range* of far accounts | It needs no barrier, and both ends of a link can still name each other by account alone. |
| No history | A journal for each block, and feed rows made when read | Logging every move would take rows for 0.9% of accounts an epoch in `payments`, and 30% in `shuffle`. |

## What we measured on the way

One machine of 32 cores at scale 0.1 or less, shared with other work, unless it says otherwise. Each is one run.

| Change | Before | After |
|---|--:|--:|
| Cache a segment's summary as it is made, not at its first solving | | Half the CPU for solving |
| A heavy set's probe that lands on a light set climbs to that set's root | A search in 30% of `payments` epochs | Almost none |
| Let segments up to a quarter of a block merge: heavy sets at scale 0.025 | 950 | 440 |
| Compact at the last call, not only as the epoch opens: p50, without a node | 15 ms | 7 ms |
| Combine a worker's probes of one account: a hot account regains its links | 352 ms | 69 ms |
| Keep free memory while under a quarter of the budget: memory in huge pages | 14% | 86%, and applying is twice as fast |
| Merge effort from 8 to 256, on `hub-loss` | 21 to 25 µs a change | No trend |
| Vertices of 32, 64 or 160 link ends | | No trend |
| Arenas in chunks, to lower the peak while loading | 75 to 80 GB for each unit of scale | The same |

## The race

[benchmarks.md](runs.md#every-shape) has every shape. These are ordinary days, as p50 / worst in ms. Each
is one run, and not the three alternating ones that a close result would need. The digests at scale 1 were checked.

| Machines | Scale | Graph | Default | Segments | Loading, s |
|---|--:|---|--:|--:|--:|
| One of 32 cores, shared | 0.1 | `payments` | 9 / 18 | 14 to 19 / 31 | 32 against 34 to 41 |
| 16 of 4 cores, before segments compacted at the last call | 0.125 | `payments` | 52 / 113 | 102 / 191 | 32 against 41 |
| The same | 0.125 | `identity` | 67 / 89 | 88 / 131 | |
| 60 of 4 cores | 1 | `payments` | 152 / 397 | 371 / 590 | 93 against 135 |
| 128 of 4 cores, leaving out [needless restarts](runs.md#on-128-machines) | 1 | `payments` | 142 / 217, 166 / 209, 218 / 357 | 420 / 692 | 76 to 91 against 98 |

On 128 machines, segments take about 80 ms until the close is acknowledged, 110 to apply the late changes and see the
frontier pass them, and 230 to solve. Solving is 10 or 11 hops and rounds over some 290,000 open segments, of which
20,000 sets reach the coordinator. On 60 machines we also varied the engine's rests between packets, the effort and the
time of the last call, epoch by epoch. None got below 230 ms, and the noise hid any difference between them.

**Why the default stays.** The target is the one thing that the first user asked for, and segments miss it in every
epoch. They would be the better choice for anyone under attack, so both are built and tested, behind one trait. That is
one path too many, and one of them should go.

## What we would try next

1. **Solve before the close.** The default is quick because most of its work is done by then. Segments could unite at
   the last call and keep the resulting spanning forest of segments. After the close only the late changes would be
   solved, among the parts that they cut off.
2. **Remember the edges between heavy sets,** which seldom change, so that an ordinary epoch probes from few of them.
3. **Load in slices,** compacting as the input arrives. That would take a third off the peak of memory.
4. **Spread a hub as it arrives.** All the links that an account gains in one epoch go to one worker, so `star` did not
   load in 90 s.
5. **Log links,** so that they and paths can be read as of an epoch.

## Wrong guesses

- **We expected 1.3 µs of CPU a change, and got 5.5 to 8.5.** The default takes 4.7 to 6.2. Compact arrays make a pass
  cheap, but an ordinary change still misses the cache at its owner, and several times at its home.
- **One machine told us little.** There segments were a few milliseconds behind. A hop is then microseconds; among 60
  busy machines it is about 10 ms, and segments make all their hops after the close.
- **Work "while nobody is waiting" was not free.** The engine [paces](pacing.md) such work gently, so compaction crawled
  and ran into the close. The engine now hurries whenever a frontier is waiting for work from an epoch's start.
- **Gathering messages to sort them by block livelocked** when a step was one message long. The tests that draw the
  limits at random found it.
