# Rings from segments

**The rings job.** Solve a small graph of connected groups, so that an epoch's cost follows its changes. It replaced the
ranked trees, though ordinary days are slower.

The rings job now keeps accounts in connected groups, and solves the small graph of those. Hostile graphs that stalled
it for minutes take well under a second. **The price is slower ordinary days:** on 128 machines p50 is 210 to 240 ms,
where the [ranked trees](fast-rings.md) took 150 to 220, and 4 epochs of 140 missed the target.
[Ghosts](shipping-ghosts.md) have since replaced them. At commit `63785029`, `crates/rings/README.md` explains the
algorithm. The ranked trees are at commit `2154db2`, in
`crates/rings/src/labels`.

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

## The first race

[The record of runs](runs.md#every-shape) has every shape. These are ordinary days, as p50 / worst in ms. Each
is one run, and not the three alternating ones that a close result would need. The digests at scale 1 were checked.

| Machines | Scale | Graph | Ranked trees | Segments | Loading, s |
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

Segments missed the target in every epoch, so at that point the ranked trees stayed.

## Shortening an ordinary epoch

We traced when each kind of message was last handled, on every node. This is `payments` at scale 1 on 64 machines of 4
cores with one replica, in ms, with one run for each column. The third was on other machines than the first two.

| After the close reaches the workers | Ranked trees | Segments | With a default ring and grouped reports | And huge pages |
|---|--:|--:|--:|--:|
| The late changes are applied | 31 | 30 | 28 | 27 |
| Uniting, and its wait for the frontier | | 69 | 48 | |
| Judging and naming, and the last wait | 17 for all the rest | 50 | 40 | 85 for both |
| **Latency, p50 / worst** | **84 / 280** | **211 / 331** | **188 / 395** | **161 / 230** |

Of a wait, 10 to 15 ms is the wait itself. A wave of 400,000 messages takes 20 ms to end, though each machine's share is
5 ms of work, because it ends with the slowest of 4,000 paths.

| Change | What it saved | Kept |
|---|---|---|
| **A default ring.** Workers hear once of the heaviest ring, and settle its segments after the announcement. | A wave of 190,000 messages, and 0.5 MB from the coordinator | Yes |
| **Grouped reports.** A worker sums the sets that were in one ring, and itemises them only if the coordinator cannot connect them. | Two thirds of the 1.3 MB that went to one machine | Yes |
| The coordinator unites sets as reports arrive | Part of an 11 ms step; not timed alone | Yes |
| [Keeping free memory](node-memory.md#huge-pages), and so huge pages | Applying took 125 ms of CPU a node with them, and 230 without, in a later build | Yes |
| No congestion windows for records or batches | Nothing: 174 / 256 against 158 / 230, side by side | No |
| 32 machines instead of 64 | 134 / 318 against 188 / 395, half of it from the smaller ledger | Not yet the layout for 128 |

We argued against three more, and built none of them.

- **Solving before the close,** and keeping the forest. The late part would still reach every machine in each wave, so
  no wave would go.
- **One probe that carries its segment's totals.** It cuts messages by two thirds, but 3% of probes land on a light
  segment and must start again, so the longest chain grows.
- **Naming after the announcement,** with reads that wait. The default ring gains nearly as much, and no read waits.

No design that we found has fewer than three waits after the close, against the ranked trees' two. So none would come
within a tenth of them.

## Hubs and loading

At scale 0.02 on six cores, one run each.

| Change | Before | After |
|---|--:|--:|
| Hold back a hot account's changes, and spread it first: loading `star` | 22 s | 12 s |
| Keep a repacked block's heaviest part in place, and tolerate more imbalance: vertices moved in a load of `payments` | 41M | 27M |
| Sketch a small segment from its cached links, without a search: CPU of the round that `caterpillar` sketches in, in different epochs | 686 ms | 20 ms |

Ranges are now of a hash of the far account. With ids that are given out in order, all of a hub's new links had gone to
its last range. A review found that spreading could move one vertex twice in a round, and leave the directory wrong. A
request now names the ranges that it is for.

## The second race, and the decision

[The runs](runs.md#with-segments) were alternate where the table says so, and every digest was right. Figures are p50 /
p99 in ms.

| | Ranked trees | Segments |
|---|--:|--:|
| `payments`, one machine, scale 0.1; median of three alternate runs | 11 / 18 | 20 / 27 |
| `identity`, the same | 17 / 31 | 24 / 36 |
| `payments`, 16 machines, scale 0.125; median of three pairs | 47 / 79 | 66 / 86 |
| `identity`, the same | 60 / 89 | 81 / 119 |
| `payments`, 128 machines, scale 1; on different days | 151 / 204, 218 / 357 | 211 / 411 |
| `identity`, the same | 217 / 260 | 240 / 306 |
| Awkward shapes that a machine finishes 20 epochs of, at scale 0.1 | 8 of 35 | [All, and 33 within 300 ms](runs.md#every-shape-with-segments) |
| `twins`, scale 1 on 64 machines | 9 to 21 s further behind in each epoch, at an eighth of that | 292 / 699 |
| Memory of a replica at scale 1, `payments`, GiB | 72 | 105 |

**We kept segments.** The ranked trees are better on every ordinary day, by 7 to 80 ms. But whoever chooses the links
could stop their announcements for minutes with two changes, and the users' adversaries do choose them. An epoch that is
100 ms late is the smaller harm. Keeping both, one for each replica, would give the best of each, and double all that
has to be maintained, saved and understood.

## What is missed, and what we would try

| Aim | Reached | Why, and what might cure it |
|---|---|---|
| Ordinary days within a tenth of the ranked trees | 35 to 80% slower at p50 | One more wait, and two more waves. Smaller replicas have cheaper ones. |
| 300 ms at p99 on 128 machines | 411 and 306 | The three late epochs of `payments` came together, in what looks like the start of a checkpoint, when every block is copied at once. Checkpoints of changes only. |
| An epoch sent in one burst within 300 ms | 414 / 654 and 378 / 448, on 64 machines | 110 ms until the close is acknowledged, 100 to apply and 140 to solve. Nothing can be compacted first. |
| `hub-loss` at scale 1, no epoch over 1 s | 2.2 s, and then 4.6 | The hub's owner takes 1.4 to 2 s over 5M changes, and solving 3M segments 0.7 s. Catching up is then no quicker than the epochs come. Give a hub several owners. |
| Every shape within 300 ms at scale 0.1 | `caterpillar` takes up to 725 | Nine tenths of its accounts move, and the early changes wait for that. The log of links keeps every move for 20 epochs or more, so it takes 27 GiB, and `late-graph` 52. |
| 48 GiB for a replica | 105 and 84 at their peaks | About 40 is live. The rest is a checkpoint's copy, and what loading leaves with the allocator. Load in slices. |
| Loading no slower | `payments` takes a fifth to a third longer, and `identity` no longer | Merging moves each account about three times. |

## Wrong guesses

- **We expected 1.3 µs of CPU a change, and got 5.5 to 8.5.** The ranked trees take 4.7 to 6.2. Compact arrays make a
  pass cheap, but an ordinary change still misses the cache at its owner, and several times at its home.
- **One machine told us little.** There segments were a few milliseconds behind. A hop is then microseconds; among 60
  busy machines it is about 10 ms, and segments make all their hops after the close.
- **Work "while nobody is waiting" was not free.** The engine [paces](pacing.md) such work gently, so compaction crawled
  and ran into the close. The engine now hurries whenever a frontier is waiting for work from an epoch's start.
- **Gathering messages to sort them by block livelocked** when a step was one message long. The tests that draw the
  limits at random found it.
- **We blamed the hops for the first race's 420 ms.** With half the improvements or none, a quiet day gave 211. The rest
  was the day's hosts, and [needless restarts](stragglers.md).
