# The Kafka connector skipped records that replaced lost ones and then expired

**Fixed.**

A broker lost records that the connector had read, and gave their offsets to new ones. If, before the connector looked
again, the partition expired to exactly the offset that it had reached, it went on, and did not say that those were
never applied.

**Cause.** The record whose fingerprint would show the loss was gone. We had argued that stopping there would stop the
connector on every quiet topic. But Kafka loses records only at an election, and counts those.

**Fix.** A round says in which leader epoch each partition's last record was last seen. The connector looks again as
soon as it hears of an election. If it finds the record expired, it goes on only if there has been no election since, or
if the next record was written before one.

**That was not enough.** Once it had seen the expiry it heeded no later election, and neither did it on a partition that
had expired before it began. But a replica that has missed both a record and its expiry can be elected. So a round now
keeps a leader epoch for such a partition too, and the same rule holds there.

That alone would stop it at every election of an emptied partition. So every 30 s, and after each election, it asks each
replica in sync whether it has everything, on a connection that it never opens again. If such a *witness* answers on
that connection as the leader of the very next leader epoch, it has neither restarted nor cut its log, and the connector
goes on.

**Tests.** `test_records_that_replace_lost_ones_and_expire_stop_the_connector`,
`test_records_that_replace_expired_ones_and_expire_too_stop_the_connector`,
`test_records_that_take_the_offsets_of_ones_from_before_its_time_stop_the_connector`,
`test_an_expired_partition_may_elect_a_replica_that_was_seen_to_have_it_all_and_no_other`,
`test_an_expiry_after_an_election_that_was_seen_stops_nothing` and
`test_an_election_and_an_expiry_that_were_both_missed_take_an_operators_word`.

Once each, by hand, it went on when the leader was killed and a witness won, and when a witness was paused for 45 s. It
stopped when a broker came back without its log while the connector was paused.

**Cost.** The connector also stops if nothing was lost, at an election of a partition that has expired up to just its
offset, unless a witness wins. That is so when the connector was down, when the partition's only broker restarts, and
when a broker is elected within 30 s of rejoining, as in a quick rolling restart. `--nothing-lost-before` lets it go on.
A partition that still holds its last record, or never had one, stops nothing. Each election costs a round.

**Why looking promptly does not help** without a witness. Take two runs. In one the new leader has everything. In the
other it lacks the last record, takes a new one, and is told to delete it. Both end with the same start, end and leader
epoch, and no record. Assume that the connector sees only those, and that producers and `DeleteRecords` do not wait for
it. Then the second run fits between any two looks, so whatever goes on in the first skips a record in the second.

**Not chosen,** and only argued. `OffsetForLeaderEpoch` would say where an election cut the log, but Kafka moves that
answer up to the log's start when records expire, so both cases give the connector's own offset. Timestamps are the
producers' to choose, and say nothing of an expiry by size or by `DeleteRecords`.
