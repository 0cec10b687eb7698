# The Kafka connector had rings announced that never existed

**Fixed.**

It took an equal share of each partition whatever the records' times, and looked for new partitions every 30 s. A link
that was removed before another was added could appear together with it: for 2.3 s in a backlog, and for 28 s after a
partition was added.

**Fix.** [Partitions are merged by time](../kafka-order.md), and each published announcement has its `offsets`.

**Tests.** `acceptance/test_kafka_order.py`, and `crates/kafka/src/merge/tests.rs`.
