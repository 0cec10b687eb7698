# The Kafka connector skips records that replace lost ones and then expire

**Open.**

A broker loses records that the connector has read, and gives their offsets to new ones. If, before the connector looks
again, the partition expires to exactly the offset that it had reached, it goes on, and does not say that those were
never applied.

**Cause.** The record whose fingerprint would show the loss is gone. Kafka drops the leader epochs of expired records
too, so the partition looks like one that merely expired. Stopping there would stop the connector on every quiet topic.

**Test.** `test_known_bug_kafka_skips_records_that_replace_lost_ones_and_expire`.

**To avoid it,** replicate the topic, and keep records for longer than the connector is ever down.
