# The readers of one alert killed the nodes in turn

**Fixed.**

**Found by** an independent test of the limits of memory.

**How it showed.** One ring took an account from each of 1,000 flagged rings. Its alert had 130 KB, and eight followers
took a node from 240 to 1,015 MiB.

**Cause.** A page took its last alert whatever that needed, here the remains of 1,000 rings, and named every id in them.
It took its room only afterwards.

**Fix.** A page ends before the alert that would overfill it. If that is its first, the keepers send only the smallest
1,000 accounts that have left. A page takes its room before it names any text, or gathers over 65,536 numbers, and the
reply keeps that room. The same readers now add 10 MiB.

**Cost.** A page of over 65,536 numbers is begun twice.

**Tests.** `an_alert_with_accounts_from_many_broken_rings_gathers_little_more_than_it_lists`,
`a_lease_that_is_resized_keeps_only_what_it_needs`, and
[a script](../../reproductions/fixed/readers_of_one_alert_take_nodes_past_their_memory.py).
