# Devices near their limit get unrelated links refused, and any higher limit

**Fixed.**

**Found by** an independent test of [the reserves](../reserving-for-the-stages.md).

**How it showed.** Three nodes of 512 MiB, at 60% of their memory limit, had 9,000 devices of 90 links and a hub limit
of 100. They refused 500 unrelated links, and limits of 110, 1,000 and 0, none of which changes a ring.

**Cause.** The survey allows each degree an error of a quarter, so a device of 90 links might be on either side of 100.
Each link was priced as cutting two devices and releasing two more, and a higher limit as releasing them all.

**Fix.** While a limit is set, an account's owner already counts its links exactly. It now also tallies how many
accounts have each count below 4,096. The tally caps the survey's price for all but hubs. A higher limit releases only
the links of accounts that are over the old one, or that awaited links could take there. A device of 90 uses up eleven
of the awaited rows' ends to cross. The tally is not stored, so a worker reads its counts once when it starts.

**Other tries.** [Pricing no release where nothing is cut](hub-near-its-limit-refuses-all-links.md) passed the first
script. With one more device, of 200 links, it again refused 5,000 links and the limits 1,000 and 0. We did not shrink
the survey's error instead, because a block's degrees can be 64 epochs old.

**What it misses.** The accounts in a batch are not read, so each row is still priced as if it named the devices nearest
to the limit. And the first batch of an epoch is offered as a part of the one before. If it releases accounts that the
uncomputed epoch before it cuts, that is reserved for only after it is acknowledged, and only where a link is cut
already.

**Tests.** `a_higher_limit_reserves_only_for_the_devices_that_are_cut` and
`links_reserve_only_for_as_many_devices_as_they_can_take_across_the_limit`.

`acknowledged_rows_take_a_node_past_its_memory` still holds. Its last case sometimes takes the first limit, and then
peaks at 459 to 493 of 512 MiB. It did so in 4 of 13 runs before this fix, and in 1 of 7 beside them with it.
