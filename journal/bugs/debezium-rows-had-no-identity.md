# Debezium's rows had no identity in the cluster

**Fixed,** for new connectors of `links` and `sightings`.

**How it showed.** If the snapshot had expired, a delete made a sum of -1, and the next insert linked nothing. An update
that a parallel snapshot already had counted twice. So did an update from SQL Server, whose old row omits an unchanged
`varchar(max)`. An update that moved a sighting left both pairs linked.

**Cause.** Each event was an addition or a removal, which is right only if the cluster has had every earlier one once.

**Fix.** Each row is [kept under its key, with a version](../debezium-versions.md). A connector without keys now stops
at a moved sighting, if the event has the old row.

**Tests.** `acceptance/test_kafka_keyed.py`,
`the_links_mirror_the_table_and_no_repeat_changes_them_even_for_a_moment`, and `acceptance/real_debezium.py`.
