# One large transaction stopped the connector for good

**Fixed.**

**How it showed.** An independent test of the connector inserted 1.75 million rows into PostgreSQL, beside a writer of
one row a second. The connector stopped after 1.6 million, at every start.

**Cause.** An event is new if it reaches further than all that are forgotten. The latest time came from this
transaction, and the furthest place from one that had committed sooner, so its remaining rows passed neither.

**Fix.** The connector also keeps the furthest place among the events of the latest time.

**Cost.** A few bytes in each round.

**Test.** `a_transaction_goes_on_after_its_start_is_forgotten_though_an_earlier_commit_lies_beyond_it`.
