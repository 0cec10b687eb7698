# The Kafka connector skipped the expired records of a new partition

**Fixed.**

A partition was added while the connector was down. Six of its ten records expired, and it applied the other four
without a word.

**Cause.** A partition that no round named was read from its earliest offset.

**Fix.** Only the partitions of a log's first round begin at their earliest offset. Any other begins at 0, and if that
has expired the connector stops and names the offsets.

**Test.** In `acceptance/test_kafka.py`, `test_a_new_partition_is_read_from_its_very_first_record`.

**Cost.** None.
