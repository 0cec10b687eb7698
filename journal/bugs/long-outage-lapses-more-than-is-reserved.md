# A long outage lapses more sightings than are reserved for

**Fixed.**

**Found by** reading [the reserves](../reserving-for-the-stages.md).

**How it showed.** Sightings that lapse over a year reserved a twentieth of what they need if one close lapses them all.

**Cause.** Only the busiest week was reserved for.

**Fix.** [Every sighting is](../reserving-for-a-lapse.md).

**Cost.** A cluster holds as few as half as many sightings whose times are spread.

**Test.** `sightings_reserve_for_lapsing_together_however_far_apart_their_times_are`.
