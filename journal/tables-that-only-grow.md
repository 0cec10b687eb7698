# Tables that only grow

**The real machine.** Keep the sources, their bounds and stray removals for good, since later answers depend on each.

A review of the design listed tables of the rings job that never lose an entry. We gave one node with four workers
200,000 entries of a kind, closed 320 epochs, and restarted it. It had 71 to 75 MiB before.

| Entries | MiB after | Bytes each | Why one cannot go |
|---|--:|--:|---|
| Sources, each with one deleted key | 109 | 180 | The key must outlast any older row, until a horizon passes it. An export names its source. |
| Sources, each with a floor | 136 | 330 | The floor removes older rows even if they come later. Every worker has a copy. |
| Removals of links that never were | 125 | 280 | The sum is below zero, and a later addition must cancel it. An addition frees it. |

So these are state, and no leak. A source is a table of the user's, so a cluster has few. All of it is in the process's
size, which admission goes by. We changed nothing. A hub's place on every worker's list was not measured: it goes with
the hub's last link.
