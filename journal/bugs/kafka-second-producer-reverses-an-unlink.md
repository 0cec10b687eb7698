# A second producer reverses a link and its unlink

**Partly fixed.**

**How it showed.** An independent test of the Kafka connector sent a link, and its unlink 10 ms later, with
`linger.ms=50`. Another producer's link reached the partition first. Nine of ten links outlived their unlinks.

**Cause.** A record counted as no earlier than those before it in its partition, so the link waited for its unlink.

**Fix.** A pair's own timestamps are compared. Waits against the order of a partition can form a cycle, so they end
after half a second at most.

**What is left.** If the other connector is down or further behind than that, a record that is behind a later timestamp
can still be overtaken. That cannot happen if the clocks are right, and each record of a pair is acknowledged before the
next is produced. A whole fix must find true cycles, and cut rounds by offset instead of by time. Cutting by time also
makes all records behind a timestamp in the future wait while any one of them must.

**Test.** `reproductions/fixed/kafka_link_waits_for_its_later_unlink.py`, and
`test_records_whose_order_contradicts_their_timestamps_do_not_wait_for_each_other_for_good`.
`reproductions/open/kafka_second_producer_reverses_a_link_and_its_unlink.py` shows what is left.
