# Every epoch took time for each flagged account

**Fixed.**

**How it showed.** An independent test of the core flagged 2 million accounts. An empty epoch then took 0.9 s of CPU,
where it had taken 0.01. Release 0.5 does the same.

**Cause.** `Watch::work` walked all flagged accounts in each epoch, and told each one's holder, whether or not anything
had changed.

**The fix.** Holders [keep the flagged accounts by ring](../flags-by-ring.md), and read only those of the rings that an
epoch has changed.

**Tests.** `the_flags_of_rings_that_are_left_alone_cost_nothing` and
`a_giant_that_grows_sheds_or_is_renamed_costs_only_the_flags_that_its_alert_lists` count the accounts that are read.
`flags_slow_every_epoch.py` times a real node.
