# One valid record with a null header stopped the Kafka connector at every start

**Fixed.**

It applied 0 of 20 records, and blamed transactions.

**Cause.** `rskafka` 0.6, its latest release, cannot decode a header whose value is null, and does not give out the
bytes that it fetched.

**Fix.** The connector makes its own requests, with the messages of `kafka-protocol`, and never parses a record's
headers. A record batch says whether it is transactional, so a backlog is no longer read twice to find that out.

**Test.** In `acceptance/test_kafka.py`, `test_no_header_keeps_a_record_from_being_applied` and
`test_every_compression_is_read`.

**Cost.** About 450 more lines of our own, and another dependency in place of `rskafka`.

**Rejected.** The record decoder of `kafka-protocol`. It refuses a header whose key is not UTF-8, which a broker
accepts.
