# A kept `--start-at` made a table's connector skip its snapshot

**Fixed.**

**How it showed.** An independent test of the connector gave `--start-at` on Debezium's topic, and then followed the
errors: it added `--debezium-set-up`, and took `--start-at` away. The cluster got one of the table's four rows.

**Cause.** The first start had written its time into the progress. The two options conflicted only on the command line.

**Fix.** The connector refuses to begin a table under a kept time, and asks for a new name. To drop the time in silence
would apply the whole table beside a backfill.

**Test.** `test_a_start_that_was_given_a_time_does_not_make_a_table_skip_its_snapshot`.
