# A repeat under one GTID showed old rows

**Fixed.**

**How it showed.** A MySQL transaction inserted a row and deleted it. When Debezium repeated the insert, the link came
back until the delete followed.

**Cause.** All changes of a transaction stand at its GTID, and the latest to arrive won.

**First fix.** A known repeat stood just below its GTID. It was known if its partition has had a later transaction, or
if Debezium has begun the latest one again at the same offset, and has not yet reached its furthest.

Offsets alone would not do. They differ between servers, so after a failover the rest of a transaction could lose for
good.

**Second fix.** That left a partition's latest transaction if it came again from another server, or from its middle. The
connector now keeps the count and a hash of that transaction's changes. If its first change comes again after a pause,
as many are left out, and the hash must then agree. To apply the same changes twice in a row is the same as once, so
this is right even if the transaction did make them twice. From its middle, one server's offsets tell. Another server's
stop the connector.

**Third fix.** Whatever lay later in a file with the same number still counted as new, so an old row could show until
the rest came. After a pause within a transaction, the connector now reads that transaction back from the partition. It
stops if the change equals an earlier one, and the transaction has changed some row twice. Otherwise the change is new,
or can show nothing old. Debezium's transaction metadata was not needed for this.

**Cost.** A transaction that pauses for a second is read twice, and its hashes are held, at about 60 bytes a row.

**Tests.** `test_it_stops_where_another_server_may_repeat_a_transaction_further_on`,
`test_a_transaction_that_has_changed_no_row_twice_may_come_again_further_on`,
`a_repeat_under_one_gtid_shows_no_part_of_its_transaction_again`,
`a_transaction_that_another_server_repeats_shows_no_old_row`,
`a_transaction_that_another_server_takes_up_in_its_middle_is_in_doubt`,
`a_transaction_ends_at_its_last_change_however_crashes_and_failovers_cut_it`.
