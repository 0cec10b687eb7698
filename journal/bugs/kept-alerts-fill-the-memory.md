# Kept alerts fill the memory and stop all input

**Fixed.**

**Found by** an independent test of the answers.

**How it showed.** In each epoch, 1,000 flagged rings of 800 accounts each lost a member. After 31 epochs a node had
grown from 287 to 881 MiB, and refused every batch until those alerts were an hour old.

**Cause.** Each break-up stored all the ring's members again, and only age expired alerts.

**Fix.** Once a worker keeps 128 pages of such members, about 8 MiB, it stores one whole page an epoch, and the rest as
differences from a list that the ring's epochs share. And after five epochs of nearly full memory, in which the other
history has given way, a worker whose alerts are large drops the older half of those that are not promised, in each
epoch.

**Not chosen.** Counting alerts in `keep_bytes` would shorten them on clusters that have memory to spare, and would not
have helped within the 300 promised epochs. Differences from the first page on would end every upgrade's way back.

**Cost.** Differences are new keyed state, so a cluster that has come to store any cannot go back to the last release.

**Test.** `rings_that_keep_losing_a_member_are_not_stored_whole_each_time` and
`an_uncounted_history_gives_way_only_as_a_last_resort_and_keeps_what_is_promised`. The seeded histories use
differences from their third page on. The finder's script now has all its 150 epochs taken.
