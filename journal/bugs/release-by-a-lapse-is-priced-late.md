# What a lapse releases is priced only after the rows are acknowledged

**Open.**

**Found by** an independent test of the memory's reserves, and while fixing
[its other find](sightings-beside-a-hub-limit-stop-all-input.md).

**How it shows.** With a limit of 1,000, one epoch brings devices of 1,000 links and one sighting until it is refused.
The lapse releases them all, and took a node to 2,080 of 2,048 MiB. Until such a lapse, the reserve is over the limit,
so every row is refused.

The reserve can also be too high. Beside an account of 2,048 links or more, as many unrelated sightings as it has links
are still taken to release other cut devices.

**Cause.** `cross_limits` knows only the accounts that have been surveyed, and leaves out the lapse of awaited
sightings. And a worker knows only the sightings that it keeps, so it cannot tell which of a hub's links are sighted.

**Fix.** None has been tried. Each account's owner could count its sighted links, which needs a new message. An offer
must also be priced for the release of what it cuts, which would make epochs under a limit smaller.

**Test.** `known_bug_sightings_on_offer_are_not_priced_for_what_their_lapse_releases` and
`known_bug_unrelated_sightings_reserve_for_cut_devices_if_there_is_a_large_hub`.
