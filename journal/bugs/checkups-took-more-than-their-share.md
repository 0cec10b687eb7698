# Checkups took more than their share of a slow link

**Partly fixed.**

**How it showed.** `cargo xtask sim cluster --edition 8 --overload --seed 482` went just over its budget for messages.
On links of 0.8 MB/s, three nodes had sent 7.9 MB of ballast and echoes in 11 s.

**Cause.** A node waits ten times as long as its quickest checkup took before it sends the next. But the ballast itself
lengthens the node's round trip, which ends the tests of links for a moment. They then began again with no times to go
by, and so with no wait.

**Fix.** The least time that any ballast has taken is kept for as long as the epoch is overdue. That run's messages fell
from 56.6 MB to 54.8. The first few checkups still go before any has been answered.

**What remains.** A second reader saw that the least time includes the leader's checkup of itself, which takes none.
Once that is answered, the new limit does nothing. It should leave that one out. And if only a slow node has answered,
the wait is long, and holds back the checkups of stalled workers too. Those should go on without ballast.

**Test.** `seeds_that_once_failed_with_finite_resources_pass`, unchanged.
