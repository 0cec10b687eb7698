# What a lapse releases is priced only after the rows are acknowledged

**Fixed.**

**Found by** an independent test of the memory's reserves, and while fixing
[its other find](sightings-beside-a-hub-limit-stop-all-input.md).

**How it shows.** With a limit of 1,000, one epoch brings devices of 1,000 links and one sighting until it is refused.
The lapse releases them all, and took a node to 2,080 of 2,048 MiB. Until such a lapse, the reserve is over the limit,
so every row is refused.

The reserve can also be too high. Beside an account of 2,048 links or more, as many unrelated sightings as it has links
are still taken to release other cut devices.

**Cause.** `cross_limits` knows only the accounts that have been surveyed, and leaves out the lapse of awaited
sightings. And a worker knows only the sightings that it keeps, so it cannot tell which of a hub's links are sighted.

**Fix.** Each account's owner [counts the cut links that only a sighting holds](../reserving-for-a-lapse.md). Beside a
limit and sightings, an awaited link is priced as one that a lapse releases. So are the links of an account that a
removal or a new limit may leave to its sightings, which were two siblings of this bug.

**Cost.** Such an epoch holds fewer rows.

**Test.** `rows_are_priced_for_what_a_later_lapse_releases`,
`a_removal_or_a_higher_limit_is_priced_for_leaving_a_device_to_its_sightings`,
`a_lapse_reserves_for_releasing_only_the_devices_that_sightings_keep_over_the_limit`, and
`reproductions/fixed/a_lapse_takes_full_nodes_past_their_memory.py`.
