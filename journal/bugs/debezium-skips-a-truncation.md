# A truncation that Debezium skips leaves every link

**Open.**

**How it showed.** An independent test against a real Debezium truncated a table. Its links stayed, and the connector
went on, though the manual said that it would stop.

**Cause.** Debezium's default, `skipped.operations=t`, writes no event.

**Fix.** None is possible in the connector, since the topic is the same as if the table had not been truncated. It now
stops if a remembered key is inserted again, and the manual requires `skipped.operations=none`.

**Test.** `test_known_bug_a_truncation_that_debezium_skips_leaves_every_link`.
