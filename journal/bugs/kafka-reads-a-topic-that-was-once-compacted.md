# A topic that was once compacted gave rings that never existed

**Fixed.**

**How it showed.** The manual admitted it, and an independent test of the Kafka connector showed it. A link's removal
had been compacted away, and its addition was applied.

**Cause.** Offsets without a record were put down to transactions if the topic's policy is `delete` today.

**Fix.** Where a round skips offsets, a second reader goes over them with `read_uncommitted`, one message at a time.
librdkafka never delivers the mark that ends a transaction, but that mark moves the reader's position. An offset that
has neither a record nor a mark stops the connector.

**Test.** `test_a_topic_that_was_once_compacted_stops_the_connector`. A run of 643 committed transactions from four
producers, with aborts between them, raised no false alarm.

**Cost.** A topic that is written with transactions is fetched twice.
