# The Kafka connector set aside changes in common encodings

**Fixed.**

Quoted CSV, `"delta": "1"`, a byte order mark, a schema registry's prefix and Connect's envelope all counted as
malformed, and the connector went on without those changes.

**Fix.** It reads them, and Debezium's events. At an encoding that it recognizes and cannot read, it stops before it
writes the round. `--set-aside-before` is the way on, or one such record would end the topic. That flag only allows a
round to be written. The rows of a written round never depend on it, so copies with different flags agree.

A round that an earlier release wrote may be applied already, without the records that it could not read. Sent again
with them, it would conflict with itself and stop the connector for good. So rounds now name their format, and those of
format 1 are read by the old rules.

A Debezium delete of a row that has a `delta` could mean a correction, or the cleaning of an outbox. It takes the row
back, because only then does a fresh snapshot of the table give the same links.

**Tests.** `acceptance/test_kafka_records.py`, and `crates/kafka/src/encoding/tests.rs`.

**Ten more encodings.** A check from outside found that the first fix still set aside names in capitals, other
separators, JSON that was serialized twice, several rows in a record, MessagePack and bare Protobuf. The first three are
now read, and the others stop the connector. Stopping at every record that cannot be read would be one rule, but it
would let a single piece of garbage stop all input, which the documents promise that it does not.
