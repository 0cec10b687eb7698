# Reserving memory for the stages

**The real machine.** The job says what work it has yet to begin, and the forecast adds that.

## The problem

[The forecast](memory-budget.md) prices bytes of input by what they take before the close. The stages work after it, and
their work follows the state. Independent tests killed nodes at every replay with one row of `ignored`, `hub_limits` or
`unlinks`, with a large epoch of sightings, and with a lapse.

## What the work takes

We first bounded it: a correction is one message, and a link that is cut or lapses is corrected as it is met. These are
the MiB that a million links then added to one node's peak, in one run each of the dev build on four busy cores.

| Graph | Cut | Released | Sighted | Lapsed |
|---|--:|--:|--:|--:|
| Ten links for each customer | 164, or 263 over the next 45 epochs | 231 | 289 | 105 |
| One shared device | 535 | 970 | | |
| The same, flagged | 925 | 1,353 | | |
| Separate pairs | | | 424 | 614 |

We had expected about 260 for the shared device. A heap profile showed 257 bytes of cached summary for each account that
split off, so a block now caches at most 4,096 of those. What is left for a link is its record, that record's history
and two logged ends, all of which are stored. A release costs most, since every account is solved as an open segment.

## The options

| Option | Verdict |
|---|---|
| Bound the work, and reserve nothing | Built. It passed seven scripts of eight, but ignoring a device of 1.5M links still killed a node of 1 GiB. |
| A fixed price for each input | Argued only. One row of `links` can take a hub over its limit. |
| Always keep room to cut every link | Argued only. It would take two thirds of the capacity from those who cut none. |
| Price a limit as cutting every link | Argued only. It would refuse a limit that cuts one hub of a large graph. |
| Ask all workers what a row would cost | Not built. It is exact, and works on a node without workers, but a batch would wait for a look-up. |
| **Price rows by a survey of the node's own workers** | It needs no message and no new format. A hub's keys are hashed, so any block that has a part of it can estimate its degree. |

A reserve is a peak, so it may take the forecast to 80% of the budget. At 90%, the script that fills small nodes had too
little slack. Sightings at first reserved only for the busiest week of their `until`s. They now have
[a rule of their own](reserving-for-a-lapse.md).

## What it costs

Nothing is reserved for a cluster that takes only `links`. With one `until` for all, three nodes of 512 MiB took 1.49M
sightings where they had taken 2.25M, and one of 1 GiB 2.24M where it had taken all 2.9M. One epoch on the three took
1.28M where it had taken 3.2M.

Three nodes of 512 MiB refuse to ignore an account of 1.5M links, with a forecast of 199 MiB against a limit of 383.
Unpriced, that row peaked at 457 MiB with all three up. They also refuse a limit that cuts all of 4M links, at a
forecast of 305, and one node of 1 GiB refuses to ignore 1.5M.

The first two refusals are of work that would not fit. With larger budgets and one node of the three dead, ignoring that
account took a survivor from 316 to 728 MiB, and the limit took one from 472 to 900. About half of the first and most of
the second stayed, as the records of cut links and as new rings. We tried a price of 190 for a parted account, and
raised it to 400 after those runs. With 1 GiB and 1.5 GiB the rows are taken, and a refusal names a budget that would
do. To take them in 512 MiB, a cut link would have to need no record, which changes what is stored.

## Bounding more of the work

[Four more tables](bugs/hubs-neighbours-take-a-kilobyte-each.md) have since been bounded. These are the bytes for each
link by which the larger of two survivors grew, if both had grown so, in one run each. The price follows in brackets.

| Graph | Cut | Released | Lapsed |
|---|--:|--:|--:|
| Ten links for each customer | 185 (210) | 352 (440) | |
| One shared device | 400 (570) | 620 (1,700) | |
| The same, flagged | 700 (1,170) | 855 (2,300) | |
| Devices of three links | 460 (570) | 930 (1,700) | |
| Separate pairs | | | 210 (480) |

The prices of a release, a lapse and a flagged account fell by a third to a half. That of a cut did not, so a half-full
cluster still refuses to cut all its links. Of the 128 MiB that cutting 640,000 links added on their keeper, 89 were
still there afterwards: records, counts of cut links, their history and the new rings. To cut in pieces would save only
the rest. Cutting 1.2M took a survivor to 577 MiB.

## Checking the prices

Three more misses were found within an hour, all with plain `links`:
[joins of old rings](bugs/links-between-old-rings-kill-the-node.md),
[removals](bugs/removals-from-a-flagged-ring-kill-the-node.md) and [new text ids](bugs/new-text-ids-kill-the-node.md).
So `reproductions/fixed/no_seeded_mix_of_rows_takes_a_node_past_its_memory.py` now fills epochs with seeded mixes of all
six inputs, both signs and both kinds of id, and compares each forecast with the real peak. Before those fixes, one seed
of seven took a node of 1 GiB to 1,339 MiB. After them, twelve seeds took a node of 640 MiB to 418 at most. The prices
are each for the worst shape, so most full epochs peak at about two thirds of their forecast.

## What it misses

A node whose workers have no part of a hub takes its row unpriced. A spare prices `unlinks`, and a cluster's first
sightings, only by their bytes and the limits that they could cross. Rows of `ignored` and `hub_limits`
[take turns](bugs/costly-rows-are-taken-at-once.md), and a dear one
[commits alone](bugs/flag-is-taken-at-once-with-a-costly-row.md). Batches of links that are on their way are
[priced together](bugs/batches-were-too-dear-only-together.md).

An account that is ignored is priced by the survey, which may not have seen its latest links. But those reserve as rows
of a stage. On nodes of 512 MiB, ignoring an account in the epoch of its 800,000 links peaked at 259, and with 1.4M the
row was refused.
