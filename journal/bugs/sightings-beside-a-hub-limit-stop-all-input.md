# With a hub limit, one epoch of sightings gets all input refused until they lapse

**Fixed.** [Exact counts](../reserving-for-a-lapse.md) have since replaced the guesses below.

**Found by** an independent test of the memory's reserves. Release b7f5093d does not have it.

**How it showed.** A node of 1 GiB with a limit of 1,000 took 600,000 sightings of 100 addresses. It then used 320 MiB,
forecast over 1,030, and refused one row of any input, also after a restart. So did one with 30,000 cut devices and
120,000 sightings of unrelated accounts.

**Cause.** The reserve spent every lapse on whichever cut account would release most, whether that had sightings or not.
It also released all of such an account's links, including those that had to go to bring it back.

**Fix.** An account that comes back counts for no more links than its limit, or the highest that is awaited. And only a
cut sighting can bring one back, so each worker counts those that it keeps. The count is exact, since a sample would
miss one sighting among a device's thousand links. A hub's sightings may all be kept by one worker, so the others take
each end of a hub for a cut sighting.

The false release had also paid for the lapse itself, where many cut sightings share few accounts. Without it, the lapse
of 2.46M sightings among 3,500 accounts took about 120 bytes each, against a price of 80. Those now have the price of a
cut.

That left the first case at 771 MiB in one run, against a limit of 768. A cut sighting's lapse was still priced as
parting an account, at 480 bytes. With 600,000 and 1.9M of them it took 153 and 180 each, and its price is now 330.

**Not done.** We did not exempt rows that add nothing to the reserve. They still add to the state, which takes the room
that the lapse needs. No row lowers the reserve before it is computed, since its own epoch may be the one that lapses.

**Cost.** A counter's update for each corrected pair, and one pass over a worker's records after a start with a limit.
Neither was timed.

**Test.** `reproductions/fixed/sightings_beside_a_hub_limit_stop_all_input.py`,
`a_lapse_reserves_for_releasing_only_the_devices_that_sightings_keep_over_the_limit` and
`a_lapse_reserves_for_releasing_as_many_links_as_the_limit_leaves`.
