# A new limit is priced by old degrees, and kills a node at every replay

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** 26,000 devices of 20 links each gained one, and a limit of 20 was acknowledged as cutting nothing. It
cut every link. The limit came in the same epoch as those links, or two epochs later.

**Cause.** A limit was priced by the survey alone. That knows nothing of awaited rows, and reads a block again only once
its weight has changed by a sixteenth, or after 64 epochs.

**Fix.** The survey counts the ends that each block has logged since it was read, so additions and removals no longer
cancel. Those ends and the awaited rows' are spent where they would take most links across the new limit.

**Cost.** A block with many changes or moves is surveyed more often. On a nearly full node, a limit just above the
degree of many accounts can be refused for up to 64 epochs after other links have changed.

**Test.** `a_new_limit_reserves_for_devices_that_recent_links_take_over_it`.
