# The Kafka connector skipped records that replaced lost ones and then expired

**Partly fixed.**

A broker lost records that the connector had read, and gave their offsets to new ones. If, before the connector looked
again, the partition expired to exactly the offset that it had reached, it went on, and did not say that those were
never applied.

**Cause.** The record whose fingerprint would show the loss was gone. We had argued that stopping there would stop the
connector on every quiet topic. But Kafka loses records only at an election, and counts those.

**Fix.** A round says in which leader epoch each partition's last record was last seen. The connector looks again as
soon as it hears of an election. If it finds the record expired, it goes on only if there has been no election since, or
if the next record was written before one. It then writes down that it saw the expiry, and heeds no later election.

**Tests.** `test_records_that_replace_lost_ones_and_expire_stop_the_connector`,
`test_an_expiry_after_an_election_that_was_seen_stops_nothing` and
`test_an_election_and_an_expiry_that_were_both_missed_take_an_operators_word`.

**Cost.** The connector also stops if nothing was lost, when it misses both an election and the expiry of a quiet
partition's last record. `--nothing-lost-before` lets it go on. Each election costs a round.

**What is left.** A replica that has missed the expiry too can still be elected. If it then takes records up to just the
connector's offset, and those expire while the connector is down, nothing is said. The test is
`known_bug_kafka_skips_records_that_replace_expired_ones_and_expire_too`. The partition then has the same start, end and
leader epoch as after a harmless election. So the only cure that we see is to stop at every election of a partition
whose records have all expired, which any restart of a broker would cause. We have not tried that.

**Not chosen,** and only argued. `OffsetForLeaderEpoch` would say where an election cut the log, but Kafka moves that
answer up to the log's start when records expire, so both cases give the connector's own offset. Timestamps are the
producers' to choose, and say nothing of an expiry by size or by `DeleteRecords`.
