# `--start-at` was dropped for a topic of `--also`

**Fixed.**

**How it showed.** An independent test of the connector followed its advice after a first start had stopped. The second
topic was read from its earliest record, so backfilled records counted twice.

**Cause.** Only the main topic's start was kept, and it could not be changed even if nothing had been read.

**Fix.** Until a record is read, `--start-at` and `--continue-from` replace the first round, and other topics share the
time that is kept. A topic that is added later must be given its own.

**Tests.** `test_a_connector_that_has_read_nothing_takes_a_new_start_for_all_its_topics`.
