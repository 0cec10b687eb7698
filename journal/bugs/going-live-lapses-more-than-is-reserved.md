# Going live after a replay of sightings kills the nodes

**Fixed.**

**Found by** an independent test of [the reserves](../reserving-for-the-stages.md).

**How it showed.** Ninety days of sightings lapsed at the first close that had the present time, and the node was killed
at every replay.

**Cause.** Only the busiest week was reserved for.

**Fix.** The reserve also covers all sightings that lapse by a week from now, by the machine's clock. No output depends
on that clock. To refuse the close instead would stall a cluster on a timer.

**Cost.** A replay of the past holds fewer sightings at a time than live input does.

**Test.** `sightings_reserve_for_lapsing_together_however_far_apart_their_times_are`, since
[all sightings are now reserved for](long-outage-lapses-more-than-is-reserved.md).
