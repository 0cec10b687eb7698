# After a broker's power cut, the Kafka connector dropped new records in silence

**Fixed.**

A broker lost the end of the progress log. The connector first failed with `409`, and five minutes later ran on, having
applied 20 records of 120.

**Cause.** A batch's id was its round's offset, which Kafka gave out again, and `410` was taken for "applied". Nothing
noticed if the topic of changes lost its end, either.

**Fix.** Batches are numbered without gaps. On taking up a round, the connector asks the cluster whether the next number
is used, and stops if it is. A round also holds a fingerprint of each partition's last record, which is compared before
reading on. The connector's own topics are now synced at every write, and have three replicas where they can, so the
loss is far less likely. [The design](../kafka.md#the-cluster-as-the-witness) says when a `410` is proof.

**Test.** In `acceptance/test_kafka.py`, `test_whatever_a_power_cut_takes_from_the_broker_stops_the_connector`,
`test_the_progress_log_is_synced_at_every_write` and
`test_other_rows_under_its_id_stop_the_connector_even_once_they_are_forgotten`.

**Cost.** The progress log has a new format, and the old one is refused with one line. Each round takes a sync in Kafka,
a read of the log, and a second commit in the ledger, and holds at most 64,000 records. After such a loss the connector
stays stopped, and the way on is a new cluster.

**Rejected.** Carrying old progress on. Its ids have gaps, so no question to the cluster can show that such a log is
whole.

**In review,** a partition that had taken exactly as many records as it lost passed for a quiet one, since its
fingerprint was compared only when there was something new. It is now compared at each start, and every 30 s, which
costs one fetch for each partition. The test is `test_a_partition_that_is_refilled_to_its_old_end_stops_the_connector`.
