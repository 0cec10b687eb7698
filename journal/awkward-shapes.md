# Awkward shapes in the generator

**Measuring and testing.** Make 35 hostile graphs from sliding windows, so that they run at any scale, in parts, and are
checked.

35 hostile graphs are made from the same sliding windows as the ordinary two, so they run at any scale, in parts, and
are checked.

## The problem

Fraudsters choose the links, and a few graphs stalled the job for seconds or minutes: two giants that merge and split, a
hot account that drops its links, a ladder with two cuts. We knew them from two sets of workloads:
[`examples/unseen`](unseen-workloads.md), and those of a lock-step simulation of another design. Both held the whole
graph in one process's memory, and each had an oracle of its own. Neither could be shared among producers, so neither
could show what a real cluster does at full size. A new design for the job needs to be measured against all of them.

## The options

These were weighed, and only the last was built.

| Option | What decided it |
|---|---|
| Write the old workloads to files, and `replay` them | A billion links is about 40 GB of CSV for each shape and seed. |
| Keep each shape's live links in memory, as the old code did | Every producer must then make the whole graph, at 8 GB for a billion links, and the oracle cannot start in the middle. |
| Give each shape a formula for its own digests | It is a second description of each shape, which could be wrong in the same way as the first. |
| **Make every shape from [windows](workload.md)** | Parts, pieces and the oracle work unchanged. The price is that each shape must be stated without history. |

A window used to follow a clock. Now it is any range of items whose ends never move back, and that one rule gives links
that are fixed, that slide, that flicker, that are new in every epoch, and that come and go all at once.

## Three shapes that seemed to need history

- **`shuffle`** cuts some links of a cycle and joins the loose ends in a new order, which reads as a simulation. But if
  the accounts take turns in fixed sets, each set only ever shares out the same successors among its members. So one
  permutation of the set, drawn from the number of the turn, gives the links of any epoch.
- **`old-bridges`** needs a different old link to survive each time, while a window always removes its oldest items.
  Three windows do it, which add to the same pair of giants in the same epoch, and of which one keeps its links a turn
  longer.
- **`negative`** needs sums below zero, which the fast oracle cannot represent, since it sees links as lifetimes.
  Teaching it sums would mean sorting a billion links. Instead a window may be negated, provided that no other holds the
  same link at that time, and the fast oracle leaves it out. The plain oracle does add up the rows, and a test compares
  the two.

## What was kept, dropped and added

We kept one shape for each idea. Other readings of `payments` and `identity` went, as did variants that differed in one
number, and shapes whose point another makes: `visitor` (`twins`), `merchant-closes` (`hub-loss`), `binary-tree`
(`tree`), `flood` (`join`) and `shuffle-knit` (`shuffle` and `nested`).

The new ones aim at designs that keep connected groups of accounts together on one worker, and solve the graph of
groups. That they will hurt such a design is argued, not measured.

| Shape | What it aims at |
|---|---|
| `cycles` | With 400,000 changes, a fifth of the usual number, a local search from each cut walks the whole graph. |
| `old-bridges` | The link that keeps a ring whole is old, and no recent change points to it. |
| `ladder-storm`, `grid-cut` | Splits that no single removed link causes: a million small ones, or one with 20,000 links across it. |
| `pop-up-hubs`, `star` | Special treatment for hubs is set up and taken down all the time, or must hold nearly every account. |
| `new-path` | Two million accounts that had no links become one deep ring in every epoch. |
| `ageing` | The giant's name changes in every epoch, and anything kept for departed accounts piles up. |

## The oracle's cost

Epochs 0 to 40, one run each, on 6 threads of a machine that was busy with other work.

| Scale 1 | Time, s | CPU time, s | Peak memory, GiB |
|---|--:|--:|--:|
| `shuffle` | 104 | 459 | 11.4 |
| `twins` | 46 | 266 | 8.2 |
| `late-graph` | 57 | 306 | 7.8 |
| `ladder` | 9 | 51 | 7.8 |
| `tree` | 39 | 217 | 9.7 |

All 37 shapes ran at scale 0.05. They took 1 to 17 s of CPU time and 0.39 to 0.64 GiB. `shuffle` took the most memory
and `payments` the most time, so no awkward shape should cost much more than those above. The command is
`cargo run --release -p tidewater-workload --example oracle -- SHAPE 1 41`.

The oracle needed one change. It keeps a record for each link that changes within a block of epochs, and `late-graph`
changes 600M at once. An epoch with more changes than there are accounts now starts a new block, where its links count
as lasting. We did not measure `late-graph` without that rule.

## How we know that the shapes are what they say

A generator can be wrong in a way that no digest shows: twins that never split are checked just as happily. So each
shape has a test of its property, measured from its rows alone. All of them passed at the first try, which proves
little, so we made every shape build the same graph. Then 25 of the 26 tests failed, and the other is about ids, which
had not changed. A fingerprint, taken before any of this, holds `payments` and `identity` to the rows that they always
had.

## Comparing builds

`scripts/shapes.py` starts each build as a cluster and feeds them all with the newest build's `bench`, since an old
build does not know the new shapes. We assumed that any old build would do. The first one that we tried, `e010b61`,
failed at epoch 0, because the client now requires each announcement's `chain`. We left the client strict, since that
field is how it notices a restored copy. The baseline for the old job is therefore a later commit that still has that
job.

## What it taught us

A shape that seems to need state usually has a fixed structure under it, and finding that structure cost less than a
second kind of generator and a third oracle would have.
