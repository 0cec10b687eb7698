# The Kafka connector quit while one of its topics had no leader

**Fixed.**

**How it showed.** An independent test of the Kafka connector stopped the broker that held `NAME.progress`. After 10 s
the connector said that there was no such topic.

**Cause.** librdkafka reports partitions without a leader as unknown when it is asked for offsets.

**Fix.** That answer counts as a missing leader. Only the metadata can say that a topic is missing.

**Test.** `test_a_broker_that_is_down_gets_its_replicas_and_is_waited_for`.
