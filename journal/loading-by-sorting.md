# Loading by sorting

**The rings job.** Collect a load's ends at their owners, cut it into segments by sending addresses, and move each
vertex once.

## The problem

Every new account began as a segment of its own, and compaction merged those round after round. A vertex of `payments`
moved 3.4 times. A loaded row cost 8 to 10 µs of CPU, where a model on one thread needed about 1.

## The design, and what lost on paper

[The page on the job](../crates/rings/README.md#an-epoch) describes it.

| Question | Chosen | What lost, and why |
|---|---|---|
| How are weights added up? | The echo algorithm, with one message for each end. | The model went level by level, which needs three barriers for each level. |
| How fast does a search spread? | A vertex doubles its offers in each round. | A plain breadth-first search gives a hub a hundred children of one weight, most of which become light segments. |
| What about small rings? | A leaf takes its one neighbour for its parent, so a tree needs no search. | With searches alone, the model left 3.8 open segments for each 100 accounts of `identity`. |
| What about deep graphs? | Short pieces, which compaction merges. | Contracting level by level costs a pass over all links for each level. |
| Who chooses homes? | One worker deals them. | Keeping a piece at its root's owner puts a whole star on one worker. |
| When does an owner stage? | After 65,536 new accounts, which it then takes back from their blocks. | Staging from the start costs every small epoch 74 rounds. Leaving the first accounts in their blocks leaves out the hubs. |

## Measured

These are single runs on four cores of a machine that was busy with other work, without link-time optimisation. Every
digest was right. The job alone, at scale 0.01, with the generator's CPU included:

| | µs a row, before | After | Peak MiB, before | After |
|---|--:|--:|--:|--:|
| `payments` | 5.4 | 1.8 | 851 | 716 |
| `identity` | 6.2 | 2.7 | 660 | 592 |

One node of four workers, with a sixteenth of scale 1, and a budget so small that it had to slow the load:

| | µs a row | MiB at the close | Peak MiB |
|---|--:|--:|--:|
| `payments` | 2.4 | 3,318 | 4,466 |
| `identity` | 3.3 | 2,446 | 3,673 |
| `tree`, at scale 0.06 | 2.2 | 2,399 | 3,076 |
| `path`, at scale 0.06 | 7.5 | 2,383 | 3,098 |

With room to spare, at scale 0.02, `payments` took 1.7 to 2.1 µs, `identity` 2.3 and `path` 5.4.

## What it did not gain

- **A node's peak hardly fell.** It is about 70 GiB for a replica of `payments`. The last 13% of it comes with the first
  checkpoint, and in `identity` the last third. We guessed that blocks could not reuse the memory of staged arrays, and
  put those in chunks of the blocks' size. At scale 0.02 that took `identity` from 1,686 to 1,594 MiB, and `payments`
  from 1,663 to 1,718.
- **On 128 machines the load went only from 110 to 99 s.** The upload took 50 s, and both replicas began again during
  it, to rebalance. The loader's rounds took 30 s, and the checkpoint 10. On the three nodes that we looked at, the
  workers used under a third of the cores.
- **On 16 machines it took 254 s,** of which 132 were the upload. Before, it was refused.

## A load in several epochs

Later slices are mostly links among accounts that exist, so they are applied and logged one by one. Their new accounts
cannot join old segments until they have been solved. That still takes about three times the memory. `load` avoided
it up to 4M rows for each worker, until that [made a recovery late](bugs/default-load-makes-a-recovery-late.md).
