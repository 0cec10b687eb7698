# A repeat under one GTID showed old rows

**Partly fixed.**

**How it showed.** A MySQL transaction inserted a row and deleted it. When Debezium repeated the insert, the link came
back until the delete followed.

**Cause.** All changes of a transaction stand at its GTID, and the latest to arrive won.

**Fix.** A known repeat stands just below its GTID. It is known if its partition has had a later transaction, or if
Debezium has begun the latest one again at the same offset, and has not yet reached its furthest.

Offsets alone would not do. They differ between servers, so after a failover the rest of a transaction could lose for
good.

**What is left.** A partition's latest transaction that comes again from another server, or from its middle, counts as
new. Those events are also what a transaction that goes on after a failover writes.

**Tests.** `a_repeat_under_one_gtid_shows_no_part_of_its_transaction_again`,
`a_transaction_ends_at_its_last_change_however_crashes_and_failovers_cut_it`.
