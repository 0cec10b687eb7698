# Valid gzip and Snappy records stopped the Kafka connector at every start

**Fixed.**

A real broker took four kinds of record batch that the connector could not decompress, so it applied 0 of 200 records:
Snappy whose header has its versions little-endian, as some producers write it; two Snappy streams end to end; gzip in
two members; and gzip with padding after it. With `flate2` reading the members, two more were left: a gzip header with
an unknown flag, and one with a name of 70 kB.

**Cause.** `kafka-protocol` takes only what its own encoder writes.

**Fix.** The connector reads both framings as a broker does. The record batch's checksum and count still show damage.
The broker refused gzip that was cut short, or whose own checksum was wrong.

Since the move to librdkafka, [two Snappy streams stop it again](kafka-stops-at-two-snappy-streams.md).

**Test.** `test_whatever_framing_a_broker_takes_is_read`, in `acceptance/test_kafka.py`.

**Cost.** A direct dependency on `flate2`, which was built already.
