# Joining a load's light pieces

**The rings job.** A load cut deep graphs into pieces of 20 to 160 accounts. A second search joins those, which makes
`ladder-storm` six times as quick.

[Virtual cores](awkward-shapes-on-virtual-cores.md) has the method, and the figures for all shapes.

## The problem

`ladder-storm` took 20 times as long as in release 0.5, though nearly all its rings are a few hundred neighbours that
one shard could hold. Its top and its middles were busy with labels, and it sent 554 bytes a change.

The cause was [the load's search](placing-a-load.md). The share of vertices that have started grows by a quarter in each
round, and a search advances one link in a round, or 17 along a path. On a graph that branches, the first few searches
cover everything. On a ladder each has about 20 accounts when it meets the next, and on a path about 160, whatever the
bound on a piece. We worked those sizes out from the schedule. No sweep mends that, since such trees share two accounts
or more.

## The options

| Option | Argument |
|---|---|
| Let offers run further | A piece of 4,000 accounts then costs 12,000 dependent hops. Paths took 5.5 s to load already, nearly all of it in hops. |
| Move trees that share two accounts | It moves most of the graph, over many epochs, and ordinary graphs pay for it too. |
| Put the search's name in each offer, and report each meeting | In a graph that branches most links are such meetings, and the pieces are large anyway. |
| **Search again, with each light piece as a vertex** | Only light pieces pay, and the same code does it. |

A piece is *light* under an eighth of the bound. One that is a whole ring must not wait, and a root cannot see its
piece's links. So each echo carries the exclusive or of a hash of the links that were offered both ways. A link inside
the piece cancels. A wrong zero only leaves a piece by itself.

A vertex keeps its root where its weight and counts were, so it still takes 32 bytes. A load with no light piece has no
more rounds than before. Any other has 40 more.

## What it gains by itself

Cells are before → after, at scale 0.005, from one run each.

| Shape | p50, ms | Busiest worker, ms | All CPU, ms | Bytes a change | The load, s |
|---|--:|--:|--:|--:|--:|
| `ladder-storm` | 91 → 15 | 93 → 32 | 527 → 384 | 554 → 243 | 1.3 → 1.5 |
| `path-storm` | 14 → 13 | 24 → 21 | 379 → 434 | 292 → 225 | 5.6 → 2.3 |
| `stairs` | 11 → 9 | 14 → 11 | 109 → 91 | 230 → 203 | 4.8 → 2.1 |
| `cycles` | 6.7 → 6.0 | 8.6 → 5.8 | 128 → 115 | 802 → 587 | 5.6 → 2.2 |

With a second search, the first need not run far. Runs of 1, 2 and 4 links, with 4 or 8 in the second, gave the same
epochs within the noise. `cycles` loaded in 2.0, 2.2 and 2.9 s. We took 2 and 8.

**It costs** the 40 rounds: the load of `ordinary` took 490 ms against 456, and that of `critical` 1,109 against 949.

## Wrong guesses

- **We first took `ladder-storm` for a cost of giants,** since half of its rings have over 256 accounts. That is what is
  left now, and it is a third of what there was.
- **We feared that larger pieces would hurt `cycles` and `hot-spot`,** where a cut or a flood then falls on one shard.
  Both became quicker.
