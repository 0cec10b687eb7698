# A limit, a mark, sightings or a lapse kill the nodes at every replay

**Partly fixed.** A row that cuts most of a half-full graph is refused, and [a survey misses some cases](../reserving-for-the-stages.md#what-it-misses).

**Found by** independent tests of the answers and of recovery.

**How it showed.** One row of `hub_limits` cost three nodes of 512 MiB 61 kills in 80 s. So did ignoring a placeholder, an epoch of 3.2M sightings, and an empty epoch in which 2.4M lapsed.

**Cause.** The stage held several copies of every link that it reached, and the forecast followed only the bytes of input.

**Fix.** Each link is corrected as it is met, and the job [reserves](../reserving-for-the-stages.md) for the rest. The first alone still let a placeholder kill its node.

**Cost.** A cluster holds up to a third fewer sightings that lapse together. A row that would not fit on a bare majority is refused.

**Test.** The finders' scripts see no kill. No test here checks the reserves yet.
