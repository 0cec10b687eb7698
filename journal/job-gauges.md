# Gauges for links and the largest ring

**Clients and operators.** The leader takes a census that reads vertices and no links, and only while it is scraped.

## The problem

The job kept no count of its links, and did not know its largest ring. A counter would have had to follow every path by
which a block changes: applying, shipping, loading, redoing and undoing. The existing reads would have been run by each
of 128 nodes, at every scrape.

## What was chosen

Live links are the vertices' inner degrees plus the segments' links out. Each epoch's journal already has the size of
every ring that spans segments. If the largest of those outgrows every block, no other ring can be larger. Otherwise
the census falls back on the list of rings.

CPU time of the reading threads, on three nodes at scale 0.005 in a release build, one run each:

| | `payments` | `identity` |
|---|---:|---:|
| The list of rings, and an export of links | 10 + 193 ms | 29 + 153 ms |
| The census, which gave the same figures | 6.1 ms | 6.4 ms |

At scale 1 that would be about 2.5 ms for each of 512 workers, once a minute. That has not been measured.

We expected the count to be exact once an epoch was complete. A test found 61 links of 63, because the next epoch's
compaction had begun to move segments. It is exact when the job is idle. Taking each block back to the epoch would cost
as much as the export.
