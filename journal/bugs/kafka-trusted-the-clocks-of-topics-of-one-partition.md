# `--also` trusted producers' clocks unasked

**Fixed.**

**How it showed.** An independent test of the connector had a clock 2 s fast, and one partition in each topic. An
unlinked pair stayed linked.

**Cause.** The check counted one topic's partitions.

**Fix.** It counts those of all topics.

**Tests.** `test_a_connector_that_has_read_nothing_takes_a_new_start_for_all_its_topics`.
