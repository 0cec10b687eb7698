# Checkups took more than their share of a slow link

**Partly fixed.**

**How it showed.** `cargo xtask sim cluster --edition 8 --overload --seed 482` went just over its budget for messages.
On links of 0.8 MB/s, three nodes had sent 7.9 MB of ballast and echoes in 11 s.

**Cause.** A node waits ten times as long as its quickest checkup took before it sends the next. But the ballast itself
lengthens the node's round trip, which ends the tests of links for a moment. They then began again with no times to go
by, and so with no wait.

**Fix.** The least time that any ballast has taken is kept for as long as the epoch is overdue. That run's messages fell
from 56.6 MB to 54.8. The first few checkups still go before any has been answered.

A second reader saw that the least time included the leader's checkup of itself, which takes none, so that the limit
soon did nothing. That one is now left out. In a story, 3 checkups a minute carry ballast, where 14 did.

**What remains.** If only a slow node has answered, the wait is long, and holds back the checkups of stalled workers
too. Those should go on without ballast.

**Tests.** `checkups_take_at_most_a_tenth_of_slow_links_though_they_keep_beginning_again`, and
`seeds_that_once_failed_with_finite_resources_pass`, unchanged.
