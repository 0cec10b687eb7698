# The rings job at five times the rate

**The rings job.** Rows no longer wait until every worker has sealed its journal, and a new tree asks where its
neighbour lies. A replica that is behind gains about 15%, and the top gets a quarter less. On heavy seeds the top is
still the limit.

[The job's page](../crates/rings/README.md) has the terms. Every run is of `ordinary` at `--rate 5`. The machine was
very busy and equal runs differed by a fifth, so we compared counts, shares of one run, and runs side by side.

## The problem

On 128 machines, with seed 97127, an epoch of 11M changes took 1.9 s. Phase 1 was a barrier of 700 to 900 ms, in which
no row was applied. A shard took 610 ms of CPU, a middle 245 and the top 130.

That seed is light above the shards. [Probes](../experiments/rings/probes-by-role.patch) timed each worker among 124, at
scale 0.02 to 0.05, from epoch 9 on. Cells are the busiest worker's ms for 10M changes. At this scale the fixed cost
of steps and frames adds about 100 to each.

| Seed | Top | Second level | Middle | Shard | Reports to the top, for 1,000 changes |
|--:|--:|--:|--:|--:|--:|
| 58611 | **1,654** | 808 | 648 | 496 | 362 |
| 1 | 809 | **1,135** | 1,070 | 504 | 228 |
| 38546 | **821** | 684 | 636 | 529 | 175 |
| 26833 | **719** | 491 | 559 | 625 | 145 |
| 31877 | **545** | 530 | 531 | 421 | 102 |
| 21669 | 280 | 262 | 392 | **415** | 52 |
| 55502 | 303 | 327 | 425 | **484** | 26 |
| 4417 | 157 | 193 | 297 | **377** | 25 |
| 70123 | 192 | 204 | 294 | **485** | 12 |
| 9981 | 174 | 198 | 336 | **497** | 6 |
| 24889 | 200 | 235 | 460 | **600** | 4 |

Sealing was a quarter of a full-sized shard's CPU, and repairs a sixth. No other function had 4%.

## What each change gained

| Change | By itself |
|---|---|
| The list of changed slots keeps what they held, in order | Packing the old facts had read the journal and the shard four times, at random. Sealing fell from 24.7% of the samples to 19.4%, on 8 workers at scale 0.06. |
| Phase 1 only decides and tells. A worker seals while the barrier is passed, and then carries out. | It saves no CPU. In the runs below, with the larger dispatch, it took 3 to 14% off the time, and 9 to 14% with noise. |
| A tree that shares only one ghost asks that ghost's home for its class | The top's reports fell by 14 to 29%, and the second level's by 2 to 19%, on seeds 58611, 38546, 21669 and 1. Shards get 2 to 7% more messages, so all CPU is about the same. |
| A step dispatches eight times as much input, and an owner's many rows leave before its shard works | Not timed apart. On real machines the last rows of a batch had left 150 to 400 ms late. |
| Instalments of up to 4,096 messages, for 1,024 | Eight times as large, they saved shards 5% and middles 17%, and left half as much again for after the close. We measured no other pair. |
| A middle joins small parcels, so that their misses overlap | A fifth of applying reports |
| Messages are read with no call, and owners look up 128 accounts at once | About 7% of each, which is within the noise |

For all together, 32 workers ran at scale 0.03 on clocks of their own, with nine epochs that all came at once. With
*noise*, each four workers take from one to three times as long, drawn anew every 20 ms. Every digest was right.

| Seed | ms for all nine | With noise | CPU an epoch, ms |
|--:|--:|--:|--:|
| 41117 | 426 → 357 | 678 → 556 | 937 → 879 |
| 42234 | 324 → 275 | 589 → 514 | 895 → 844 |
| 43351 | 329 → 239 | 482 → 463 | 725 → 659 |

With 124 workers and input in good time, three seeds took from 8% less CPU to 2% more. Seven awkward shapes took 0.8 to
1.04 times their median latency, in one run each.

**It costs some memory.** What a worker has heard in phase 1 waits while it seals, at 16 to 40 bytes an account. So one
that has over 524,288 vertices to free, or is short of memory, seals first as before. The changed slots take 8 more
bytes for each account that has left its slot.

## What the earlier fixes cost

`callgrind` counted the instructions for a change, with 32 workers at scale 0.004 on seed 21669.

| Release 0.6 | [With the fixes](what-the-fixes-cost.md), but no checks for overflow | With those too | With this entry's changes |
|--:|--:|--:|--:|
| 14,160 | 14,980 | 15,460 | 14,920 |

Nearly half of the first step was the list of changed slots, which
[had been made smaller](bugs/a-few-removals-killed-a-full-node.md). Wide labels hardly show. A third of the checks' cost
was in the index of accounts, whose arithmetic now needs none. The last column is from before that. Every check remains
that the compiler cannot prove needless.

## What we dropped

| Option | Result |
|---|---|
| No moves | On seeds 21669 and 58611, shards take 18 to 29% less after 70 epochs, and the top gets 38 to 50% more reports. |
| A sweep in 2 epochs, for 7 | The top gets 9 to 39% fewer, and about twice as many accounts move. |
| Moving only the trees of giants, or of small rings, or those that have rested for a sweep | Each gives the top what a slower sweep of as many moves does. |
| [Fewer moves while the top is idle](../experiments/rings/fewer-moves-for-an-idle-top.patch) | 0 to 7% off the shards of light seeds, since a lasting link's tree moves in the end. That is not worth a loop of control. |
| One repair an epoch | The top still gets 88% of its reports. |
| Leaving a step early while an instalment is saved up | Under 1%. A small step's cost is in its frames. |
| More middles for more workers | Not built. A checkpoint needs as many as saved it, so the number would have to be stored. It would not help the top. |

## What stands in the way

- **The top, on four seeds of eleven.** It takes about 0.4 µs a report, so it has no room for over 150 for 1,000
  changes. A link between strangers whose ends are both open crosses middles wherever the labels lie, and near the
  density at which a giant appears that is half of them. Questions help only the others. The cure is to move the
  smaller of two linked rings to the other's middle, or a top of several threads. Either changes what is stored.
- **A shard's 3 µs a change.** Much of it is spent waiting for prefetches, and no part is large.

## Wrong guesses

- **We expected questions to halve the top's reports.** We had counted only links, and not the edges that follow a tree
  with another label.
- **A middle's ghost leaked** if it lost its edge while it waited for an answer. The audit found that.
- **We narrowed the word in which a table is packed, and so its padding.** Reads of a last row then panicked. The tests
  showed it at once, but the change had been merged before they had run.
