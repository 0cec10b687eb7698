# Plain links that take devices across a limit from far away kill a node at every replay

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** A node of 512 MiB had a limit of 20, and 20,000 devices of 26 links. Each lost six in one epoch. All
rows were acknowledged at a forecast of 381 MiB, and the close took 741. Devices of 15 links that gained six did the
same.

**Cause.** Only accounts within a quarter of their limit were reserved for. We had assumed that any other needs about as
many rows as it has links, and that those rows' own price would do. But one row can reach ten links from there.

**Fix.** The tally of degrees spends the awaited rows wherever they reach most links, at any distance. Distant hubs
count too, as many as the rows could take across.

**Tried.** By itself that stopped the same node from loading more than 4,000 of those devices, since every row of
`links` was taken for a removal. So [offers are vetted](hub-near-its-limit-refuses-all-links.md) for removals too.

**Cost.** With a limit set, an epoch on a nearly full node holds fewer rows: here 3,000 removals, or 12,000 additions.

**Test.** `links_reserve_for_devices_that_they_can_take_across_the_limit_from_far_away` and
`strictly_vetted_links_reserve_for_a_release_only_if_they_remove_some`.
