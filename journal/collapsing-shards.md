# A shard that loses much of its graph

**The rings job.** A shard whose epoch removes a sixteenth of its links repairs only once, and its ghosts withdraw
before that. The removal in `late-graph` takes 77 ms for 1,335.

[Virtual cores](awkward-shapes-on-virtual-cores.md) has the method.

## The problem

`late-graph` removes all its links in one epoch. A shard repaired after each instalment, so the graph fell apart by
stages into millions of open trees. The middles heard of each, and then heard that it had gone. They worked twice as
long as the shards.

[Repairing once](cost-of-the-top.md#what-we-dropped) had been tried, and made the worst epoch seven times as slow. We
did not run that patch again, but the cause follows from the protocol. A ghost speaks only after its shard's repair. So
in that one repair, every home still has all its ghosts, and each such account becomes an open tree of its own.

## What we chose

A ghost with no link is in no tree, whatever a repair will find. So on a *collapsing* shard it says so at once. The
repair waits for phase 4, when every home has heard.

A shard is collapsing while its epoch has removed more links than it has added, by a sixteenth of those that are left
and by 32,768. The rule counts the net loss, so that a graph which is replaced in each epoch goes on repairing in
instalments.

| `late-graph` at scale 0.01, one run each | 0.5 | Before | After |
|---|--:|--:|--:|
| The epoch that removes it, ms | 179 | 1,335 | 77 |
| The next two, ms | 16, 15 | 926, 459 | 2, 1 |
| CPU of epochs 6 to 17, s | 13.7 | 24.1 | 11.6 |
| Peak, MiB | 1,342 | 2,100 | 1,536 |
| The epoch that adds it, ms | 513 | 671 | 668 |

**It costs** such an epoch one more barrier, and the rest of its repair then lies after the close, even if the rows came
slowly.

## What is left

The epoch that adds the graph is a load, and takes 1.3 times as long as in 0.5 at this scale. At half the scale it takes
half as long as in 0.5. Its profile is flat: a tenth is the first touch of memory, and no function of the job has over
5%.
