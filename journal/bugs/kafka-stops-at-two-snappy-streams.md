# A record batch of two Snappy streams stops the Kafka connector

**Fixed.**

A broker takes a record batch that holds two framed Snappy streams, end to end. The connector stopped before it at every
start, and named its offset. It skipped nothing.

**Cause.** librdkafka takes the second stream's header for a block's length. Our own client had read such batches.

**Fix.** We define librdkafka's Snappy functions on the `snap` crate, [as we do its gzip function](../kafka-client.md).
Seven share one object file, so all are replaced, those that compress too.

**Tests.** `test_whatever_framing_a_broker_takes_is_read` and `test_the_connector_can_write_its_own_topics_with_snappy`.
