# An event that Debezium wrote twice counted twice

**Fixed.**

**How it showed.** The manual admitted it, and an independent test of the Kafka connector showed a deleted row that
stayed linked, after a repeated event and after a second snapshot.

**Cause.** The event's place in the database's log was ignored.

**Fix.** `repeats.rs` remembers a hash of each recent event's place and rows, and each round records which offsets it
leaves out. After a restart the events are read back from the topic. A second snapshot stops the connector, and so does
an event that may repeat a forgotten one. A highest position was rejected: transactions interleave, and the rows of one
`COPY` share a position, so it would drop real changes.

**Test.** `test_what_debezium_repeats_counts_once_across_restarts_and_a_second_snapshot_stops`.

**Cost.** Memory for up to 1.6 million events, which a start reads again.
