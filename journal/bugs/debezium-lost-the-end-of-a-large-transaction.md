# The end of a large transaction was lost

**Fixed.**

**How it showed.** An independent test with a real Debezium inserted 2,200,000 rows in one transaction. About 190,000
never became links, on MySQL and on PostgreSQL.

**Cause.** Every million changes raised a barrier, and the one before became the horizon. The rest of a transaction has
one place and one time, so it passed for repeats, was not lifted, and lay below the horizon.

**Fix.** [A change wins unless it is shown to be a repeat](../a-change-wins.md). The horizon is now a version that has
been given, and each later one is higher.

**Tests.** `the_horizon_passes_no_row_of_a_transaction_however_large_or_long_open`.
