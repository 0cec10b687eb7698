# A record batch of two Snappy streams stops the Kafka connector

**Open.**

A broker takes a record batch that holds two framed Snappy streams, end to end. The connector stops before it at every
start, and names its offset. It skips nothing.

**Cause.** librdkafka takes the second stream's header for a block's length. Our own client read such batches.

**Why it is open.** We [replace librdkafka's gzip function](../kafka-client.md), which is alone in its object file. Its
Snappy function shares one with others, so all would have to be replaced. We know of no producer that writes this.

**Tests.** One case of `test_whatever_framing_a_broker_takes_is_read` is expected to fail.
`test_records_that_cannot_be_decompressed_are_never_skipped` passes.
