# A hub near its limit gets all links refused, and the row that would lift the limit

**Fixed,** but for a hub within about 8% of its limit. If that one is too dear to cut, links are refused until the limit
or the budgets are raised.

**Found by** an independent test of [the reserves](../reserving-for-the-stages.md).

**How it showed.** Three half-full nodes of 512 MiB had a hub of 900,000 links and a limit of a million. They refused
every row of `links`, and also a higher limit.

**Cause.** Any row was priced as taking a hub across a limit that was up to a half away, and as releasing it though
nothing was cut.

**Fix.** A worker combines its samples of a hub, and asks whether the awaited rows could bridge the gap. A large hub
counts as cut only if the worker owns enough accounts with cut links. The survey's own note of that was not used, since
it can be 64 epochs old.

**Test.** `a_link_reserves_for_an_account_that_it_may_take_over_the_limit`.
