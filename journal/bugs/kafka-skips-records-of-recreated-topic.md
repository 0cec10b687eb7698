# The Kafka connector skipped the first records of a topic that was made again

**Fixed.**

Once the new topic was longer than the old one had been, the connector read on from the old offset.

**Cause.** A round named the topic and its offsets, and neither identifies a record.

**Fix.** A round holds the topic's id and a fingerprint of each partition's last record. If either differs, the
connector stops.

**Test.** In `acceptance/test_kafka.py`, `test_a_topic_that_is_made_again_is_not_read_from_the_old_offset`.

**Cost.** One more fetch of a record batch for each fetch that finds records. The format changed with
[the fix for a broker's power cut](kafka-loses-records-after-broker-power-loss.md).
