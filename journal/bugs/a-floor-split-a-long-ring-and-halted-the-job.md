# A floor that fitted split a long ring, and halted the job

**Fixed.** It came with [pricing a floor when it is offered](../one-formula-for-memory.md), and was never released.

**Found by** an independent test of that change.

**How it showed.** A full node of 512 MiB had 600,000 keyed links in one chain. It took a floor over a scattered sixth
of them, and reached its ceiling.

**Cause.** Each link that went was priced for its two accounts, but in a deep ring it parts a whole piece. A floor could
also plan for 90% of the budget, which left no room for that error.

**Fix.** Each link under a floor may move 64 accounts, unless all rings are pairs. A floor may plan for 85%.

**Cost.** On a nearly full cluster, a floor over about 1% of a connected graph's keys is refused.

**Test.** `a_floor_over_a_few_links_of_a_long_ring_reserves_for_moving_every_account`. The script that found it now
peaks at 341 to 400 MiB, with either kind of id.
