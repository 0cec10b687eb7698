# Malformed Kafka records held up the rest

**Fixed.**

Each was reported in a synced write of its own, so a valid record waited 94 s behind 30,000 tombstones.

**Fix.** A round's reports are written 256 KiB at a time, still before its batch is sent. The same record now waits 1.2
s, and 2.8 s on a busy machine.

**Test.** In `acceptance/test_kafka_records.py`, `test_a_burst_of_malformed_records_is_reported_in_a_few_writes`.
