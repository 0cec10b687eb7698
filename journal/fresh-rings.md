# Rings from ghosts and a lasting top level

**The rings job.** A design from a blank page does an ordinary change with a sixth of the CPU and a quarter of the
bytes. Bounded trees remove its stalls on most awkward shapes, but its top is still one thread.

The code is in [`experiments/fresh-rings`](../experiments/fresh-rings/src/main.rs). It is the bare algorithm, as ranks
that exchange bytes in lock step. It has not run on a network.

## The problem

One thread does a change in 1 to 1.5 µs. [Segments](segments.md) take 8 to 14 on `ordinary` graphs, before the cost of
the network and of checkpoints. They store each link twice, move millions of accounts an epoch, and solve every open
segment afresh after each close. We asked what must cross the network at all, for a replica of 16 machines.

## The options

Only the last was built.

| Option | Argument |
|---|---|
| Accounts that never move, with parents and ranks | A cut costs a hop for each level below it. These are the [ranked trees](fast-rings.md), which took 30 to 42 hops. |
| Links spread by hash, with a spanning forest as each machine's certificate | A sixteenth of a sparse graph has no cycles, so every change goes on to the top. |
| The whole forest on one machine, or on each | Nearly every `ordinary` change alters the forest. That is two busy cores and about 10 GB on one machine, and more machines add nothing. |
| Every machine sees all the input | It needs no directory, but sends 255 bytes a change. |
| **Each link on one shard, near its ring, under one lasting top level** | Hubs and new accounts then cost no message beyond the row itself. |

## The design

Fifteen machines hold a shard each, and the sixteenth holds the *top*.

1. **A link is stored once,** at the home of its *key* end. A hub is the key only of links to other hubs, and otherwise
   a hash decides. Every shard has the list of hubs. A flood therefore spreads itself, with no deputies or ranges.
2. **A new account takes its first neighbour's home,** as its row passes the directory. Pairs of new accounts go to one
   shard in each epoch, so a knot is born whole.
3. **The far end is a *ghost*** if it has another home. Each shard keeps a spanning forest of its own links, ghosts
   included. A tree that shares no account is a ring, and nobody hears of it.
4. **A ghost tells its home which tree it is in.** The home tells the top how many accounts two trees share. Each *open*
   tree also sends its sum and smallest id. Every copy of an account counts in those sums, and the home subtracts its
   ghosts.
5. **The top keeps the same kind of forest over the open trees, from epoch to epoch.** It has every edge, so there are
   no probes, boundaries, sketches or searches, and no chance of error.
6. **Small open trees move lazily.** Once in 20 epochs each is offered a move to a neighbour's shard. This takes a
   barrier as the epoch opens.

## Ordinary graphs

`race.py` ran each design three times, alternately, on a quiet machine of 32 cores, at scale 0.03. Segments are those of
`a7304482`, as 16 ranks, with `count-segments.patch`. The five long seeds were drawn for this race, and 203 was the
worst for the top of six earlier ones. Twelve epochs count. For ghosts they follow 300 others, because the load's
placement flatters the first ones. Every digest of every run matched the oracle.

Cells are segments → ghosts, scaled to scale 1. Times are medians of CPU time, with one thread for each machine. *After
the close* adds up the slowest rank of each hop.

| Graph | Barriers | Hops | Bytes a change | µs a change | MB to the busiest ranks | After the close, ms | An epoch that comes whole, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| `payments` | 2 → 2 | 13 → 8 | 128 → 43 | 4.2 → 1.0 | 2.7 → 0.8 | 132 → 20 | 701 → 111 |
| `identity-skewed` | 2 → 2 | 12 → 9 | 136 → 52 | 6.0 → 1.2 | 3.7 → 1.2 | 344 → 40 | 1,155 → 209 |
| `ordinary` 71688 | 4.0 → 2 | 25 → 10 | 242 → 63 | 10.3 → 1.6 | 9.0 → 1.9 | 655 → 27 | 2,300 → 251 |
| 65548 | 5.6 → 2 | 26 → 10 | 223 → 58 | 8.3 → 1.6 | 12.4 → 2.3 | 761 → 38 | 2,451 → 308 |
| 40710 | 4.2 → 2 | 20 → 9 | 359 → **81** | 13.6 → 1.8 | 15.7 → **9.0** | 844 → 48 | 3,071 → 369 |
| 75557 | 5.3 → 2 | 25 → 10 | 297 → **73** | 9.5 → 1.8 | 16.1 → 2.5 | 825 → 30 | 2,400 → 227 |
| 22264 | 4.0 → 2 | 25 → 9 | 220 → 56 | 10.0 → 1.4 | 7.5 → 4.0 | 668 → 62 | 2,320 → 273 |
| 203 | 2.2 → 2 | 13 → 10 | 249 → **85** | 10.4 → 2.1 | 5.9 → 6.3 | 441 → 43 | 1,939 → 278 |

The worst single runs took 14.9 and 2.9 µs. **The aim of 70 bytes is missed on three seeds of six.** Those for barriers,
hops and CPU are met. On `ordinary`, the top works for 0.14 to 0.32 s an epoch and the busiest shard for 0.23 to 0.32,
against 1.5 to 2.5 for the busiest rank of segments. A link takes 51 bytes on `payments`, 101 on `identity-skewed`, and
96 to 140 on `ordinary`.

Segments have since lost their extra rounds. At `b6b5083c`, one run of the first four seeds took 2 barriers, 13 to 15
hops and 209 to 335 bytes a change, and 11 to 17 µs on a busy machine. Ghosts took 2 to 3.7 µs there. So the gap in hops
has nearly closed, and those in bytes and CPU have not.

**The race favours ghosts in several ways.**

- They write no history and no feed, and have no engine around them. Segments do.
- Three of their hops are an allowance for progress messages.
- One thread places the initial graph, and is not counted. It sees the links in a random order.
- A rank of segments can use its machine's four cores, but the top cannot. Shards can: with 60 of them, the busiest took
  a third of the time, for 6% more bytes.
- A small graph fits the caches better. From scale 0.02 to 0.1 the whole cost stayed the same, but the top's rose by
  45%.

We also ran 200 counted epochs of each graph at scale 0.02, on a busy machine. The worst took 76 to 132 ms after the
close on `ordinary`, and 404 on `identity-skewed`.

## Awkward graphs

These are single runs at scale 0.01 on a busy machine, so times may be off by half. They count epochs 13 to 24, which
flatters ghosts. Cells are segments → ghosts. *Busiest* is a rank's CPU-seconds for an epoch, and the top's are in
brackets. Ghosts took 6 to 9 hops on all of them, and segments 12 to 44.

| Shape | Bytes a change | All CPU, s | Busiest, s | Worst epoch after the close, s |
|---|--:|--:|--:|--:|
| `new-path` | 265 → 54 | 46 → 2.3 | 3.4 → 1.0 (0.0) | 2.8 → 0.2 |
| `path` | | 0.7 → 0.1 | 0.1 → 0.1 (0.0) | 0.3 → 0.2 |
| `path-storm` | 687 → 78 | 130 → 49 | 9.5 → 3.8 (1.2) | 5.0 → 0.7 |
| `cycles` | 1,514 → 112 | 39 → 29 | 3.0 → 2.5 (0.2) | 1.5 → 0.5 |
| `critical` | 365 → 110 | 36 → 9 | 3.0 → 0.7 (1.0) | 2.0 → 0.1 |
| `caterpillar` | 918 → 143 | 180 → 32 | 15 → 4.3 (4.5) | 9.6 → 3.5 |
| `clusters` | 121 → 83 | 33 → 18 | 2.7 → 2.1 (1.0) | 0.9 → 1.1 |
| `tree` | 336 → 167 | 31 → 27 | 2.3 → 3.0 (**2.6**) | 0.9 → 0.9 |
| `join` | 501 → 109 | 61 → 19 | 5.2 → 1.2 (**5.0**) | 1.7 → 0.8 |
| `shuffle` | 985 → 177 | 175 → 64 | 12 → 1.7 (**43**) | 5.8 → 7.5 |
| `twins` | 165 → 76 | 21 → 7 | 1.5 → **3.6** (0.3) | 0.6 → 0.02 |
| `nested` | 139 → 137 | 27 → 34 | 1.9 → **6.1** (**4.4**) | 0.8 → **8.3** |
| `hub-loss` | 213 → 107 | 37 → 16 | 3.2 → 2.3 (1.0) | 3.1 → **8.0** |
| `new-hub` | 105 → 38 | 18 → **75** | 1.6 → **9.8** (0.0) | 2.8 → 4.4 |
| `ageing` | 217 → 215 | 75 → 27 | 6.1 → 8.7 (1.5) | 3.7 → **13** |

On `star`, ghosts take 34 bytes and 0.8 µs a change. Segments took 13,000 bytes, which we put down to the limit on a hot
account that the simulator shrinks with the scale.

We inferred two causes of the cliffs. [Bounded trees](#bounded-trees) deal with the first.

- **A shard labels every account, and its trees have no bound.** One link between two local giants relabels millions of
  accounts, and so does the loss of a root. In `twins` that costs seconds, and only the order of its rows kept that
  before the close. Segments bound this by the size of a block.
- **The top is one thread.** Where no grouping lasts, it gets most of the graph. Even on `ordinary`, five times the rate
  would fill it on most seeds.

## Bounded trees

The figures above are from before these rules.

1. **A new link merges two trees only if one has at most 32 vertices.** Otherwise it is a *seam*. The trees with seams
   are the vertices of an *upper* forest on the same rank. An open tree keeps its label, so its ghosts stay silent when
   giants join or part. The sweep merges a tree into a larger neighbour with a chance of `64 / size`, unless it has a
   sixteenth of the next limit.
2. **A tree is *full* at 4M vertices and links.** It then takes in only leaves, small trees and what it has just lost.
   So the bound is soft: a tree can still grow by small steps, and a star stays whole. A large hub is always left to be
   a root.
3. **The top has the same two forests,** and its trees are full at 0.5M.
4. **The top repairs before the close only when that pays:** once it has heard a message for every two vertices that
   its last repair placed.
5. **A home tells the top only whether two trees share an account,** and keeps the count itself.
6. **A large tree keeps its smallest ids in a heap,** once it has had to look for them.

Cells are segments → ghosts before → after, at scale 0.01. Ghosts ran in pairs on a very busy machine, once each, so
times may be off by half. Segments are those of the table above. Every digest was right.

| Shape | Bytes a change | All CPU, s | Busiest shard, s | The top, s | Worst epoch after the close, s |
|---|--:|--:|--:|--:|--:|
| `new-hub` | 105 → 38 → 38 | 18 → 88 → 11 | 1.6 → 12 → 1.1 | 0.0 → 0.0 | 2.8 → 3.8 → 0.08 |
| `twins` | 165 → 75 → 64 | 21 → 6.7 → 6.1 | 1.5 → 3.2 → 0.5 | 0.2 → 0.2 | 0.6 → 0.03 → 0.2 |
| `shuffle` | 985 → 177 → 177 | 175 → 70 → 37 | 12 → 1.6 → 2.0 | 51 → **12** | 5.8 → 10 → 5.6 |
| `nested` | 139 → 130 → 139 | 27 → 22 → 24 | 1.9 → 3.1 → **2.4** | 3.0 → **1.8** | 0.8 → 6.0 → **1.5** |
| `hub-loss` | 213 → 100 → 145 | 37 → 12 → 41 | 3.2 → 1.5 → **4.1** | 0.7 → **3.1** | 3.1 → 0.3 → 2.6 |
| `ageing` | 217 → 182 → 183 | 75 → 25 → 30 | 6.1 → 5.1 → 3.2 | 1.7 → 3.0 | 3.7 → 0.8 → 1.6 |
| `ordinary` 203 | 96 → 96 | 6.0 → 7.5 | 0.44 → 0.57 | 0.34 → 0.48 | 0.08 → 0.09 |
| 71688 | 84 → 84 | 7.0 → 7.5 | 0.52 → 0.56 | 0.46 → 0.61 | 0.08 → 0.09 |
| 40710 | 98 → 96 | 9.8 → 9.9 | 0.76 → 0.78 | 0.65 → 0.84 | 0.11 → 0.13 |

The `ordinary` rows are before → after, at scale 0.008 after 100 epochs. Small scales add bytes of headers.

- **`new-hub` and `twins` are cured.** The shards place 31M and 3M vertices an epoch, where they placed 717M and 15M.
- **`hub-loss` and `ageing` pay a steady price for a bound on a rare stall.** We infer that it comes when a local giant
  loses its root. It did not come in these runs. At scale 0.006, seeds 2 and 3 of `hub-loss` stalled for 3.1 and 14 s
  without bounds, and seeds 1 and 2 for 1.9 and 1.5 with them. We did not see the 13 s of `ageing` again, on three
  seeds, so we cannot show that it is cured.
- **`nested` is still slower than segments,** by a quarter on the busiest shard and nearly twice in its worst epoch. So
  is the busiest shard of `hub-loss`, by a quarter. Both are within the noise of these runs, and neither is a pass.
- **`shuffle` only equals segments, and that flatters it.** A rank of segments can use four cores, and the top cannot.
  By that measure the top is also the slower on `nested`, `hub-loss`, `ageing`, `join` (4.7 s), `tree` (1.6) and
  `critical` (1.2). We did not spread the top.
- **`ordinary` keeps its bytes, and its CPU rises by 1 to 26%.** The top places a third more vertices.
- **`late-graph` puts a whole new graph on one shard,** and takes 34 s after the close. It needs a real load.

All CPU fell on `caterpillar` (32 → 10 s), `clusters` (18 → 4), `tree` (27 → 11) and `path-storm` (49 → 31), though
those pairs did not run side by side.

The limits shrink with the scale, so the number of large trees does not. That overstates the top's work on their pairs.

| Option | Result |
|---|---|
| Full at 1M, 4M, 16M or 64M, on `hub-loss` at scale 0.006 | One rank placed at most 6M, 13M, 20M and 108M vertices in an epoch. Bytes were 177, 140, 126 and 123, and the top took 5.3, 2.1, 1.7 and 1.6 s. |
| Bounds on the shards alone | The top then relabelled its own giant: on `nested` it placed 7.6M vertices an epoch against 0.5M. One `ordinary` epoch took 1.4 s. |
| The top's trees full at 4M, like the shards' | On seeds 203 and 40710 the top placed no more than without bounds. But on 71688 it relabelled up to 3M vertices in an epoch, where no rank placed over 1M. We kept 0.5M. |
| Rule 4 alone, on `shuffle` | The top placed 50M vertices an epoch, against 428M. |
| Without rule 5 | Edges took 107 bytes a change on `hub-loss`, against 29. |
| Lost vertices go to any neighbour, and not first to their old tree | Ghosts' labels took 95 bytes a change on `hub-loss`, against 55. |
| A floor on the ids of each 256 vertices, in place of rule 6 | With many trees it was a third of the CPU on `ageing`: 55 s against 29. |
| 15, 64 or 250 shards, on seed 203 | 96, 105 and 113 bytes, and 5.8M, 8.1M and 10.8M open trees at the top |
| Hubs from 512 links, and not 32, with 64 shards | On `payments`, 0.23M hubs for 4M, 1.0M open trees for 4.9M, and 76 bytes for 69. On `ordinary`, 116 bytes for 114. |

The random test found one bug in these rules, which no shape had shown. A tree whose last seam went in the same repair
as its neighbour was merged stayed in the upper forest, and was missing from the digest.

## What we tried on the way

| Change | Result |
|---|---|
| No moves at all | 50 to 73 bytes and 1.0 to 1.6 µs. But on seed 203 the top grew to 3.2 GB and 0.76 s an epoch, against 0.4 and 0.26 with moves. |
| Offering moves every 200, 50, 10 or 3 epochs, on seed 203 | 0.6M, 1.3M, 1.8M and 3.7M accounts move in an epoch. The top takes 1.0, 0.8, 0.4 and 0.5 s, against 1.35 with none, on a busy machine. |
| Random homes at the load, left for moves to mend | 810 bytes a change at first, 158 after 100 epochs and 101 after 300, against 82. The top needs 17 GB and keeps it. So a real load must place accounts well. |
| More prefetching in the forest, and rows written in one piece | About a tenth less CPU, which is within the noise |
| Adding up a batch's repeated links | No change in the 9 MB at the busiest ranks of seed 40710. We dropped it, and did not find that cause. |

## Wrong guesses

- **We expected never to move an account.** Twelve epochs after a load, that looked right. But links that were placed by
  the load expire, and their successors cross shards. The top's work about doubled over 300 epochs. In a real graph,
  lasting links would pile up there without end.
- **We took the shards for the hard part.** They cost about what the one-thread model does. All that we changed after
  the first run was for the top.

## The verdict

**Ghosts win on ordinary graphs, by a margin that tuning is unlikely to close.** With bounded trees, no shape that we
compared is more than about twice as slow as a rank of segments, but the top is the limit on many.
[They have since replaced segments](shipping-ghosts.md).

**Segments could instead take these over one at a time,** in this order. The plan estimates each.

1. Create a new account at its neighbour's home, and send pairs of new accounts to one place. Free a directory entry
   only if no row has looked it up in this epoch, which needs no quiet phase.
2. Store a hub's link only at the other end. That would replace hot accounts, deputies, ranges and chain links.
3. Keep the coordinator's edges from epoch to epoch, as counts for pairs of segments. Only then does it pay to compact
   once in 20 epochs.

## Repeating this

```sh
cargo build --release --manifest-path experiments/fresh-rings/Cargo.toml
experiments/fresh-rings/race.py ghosts experiments/fresh-rings/target/release/fresh-rings --scale 0.03 ordinary:203:--warm=300
git apply experiments/fresh-rings/count-segments.patch && cargo build --release -p tidewater-sim
experiments/fresh-rings/race.py segments target/release/tidewater-sim --scale 0.03 ordinary:203
```

All 39 shapes gave the oracle's digests at small scales, with bounds and without. `--small 4294967295` and
`--top-small 4294967295` lift the bounds. The crate's one test checks random graphs with sums below zero, under random
bounds.
