# A flag or a link is priced without a costly row that is taken at the same moment

**Fixed,** except that [links on their way](../reserving-for-the-stages.md#what-it-misses) count only by their bytes.

**Found by** reading [the reserves](../reserving-for-the-stages.md).

**How it showed.** In a story, a row of `ignored` fitted, and so did a flag that doubles its price. Both were
acknowledged.

**Cause.** Only batches of `ignored` and `hub_limits` [took turns](costly-rows-are-taken-at-once.md). Any other kept the
room that its node had seen, though the costly row had used that up.

**Fix.** A batch of those inputs that reserves over a 32nd of the budget commits *alone*. The ledger then refuses every
batch that was priced before it. And it is itself refused if an input has had its epoch's first batch since it was
priced. Most of what flags or links add to a price comes with the first.

**Argued only.** To refuse it if any batch has come between would starve it under steady input. To price it as if a flag
were on its way would double the price of every cut.

**Cost.** Batches that are on their way when such a row commits get `429`. It cannot be pinned to a later epoch until
that opens. It needs format 18.

**Test.** `a_dear_row_and_one_that_makes_it_too_dear_are_not_taken_at_once`, the two stories after it, and
`a_batch_that_is_alone_uses_up_the_rooms_that_were_seen_before_it_once_the_format_allows`.
