# A blocking snapshot of MySQL let repeats win

**Fixed.**

**How it showed.** Two of twenty storms with a real Debezium, both on MySQL. In one, a crash repeated a blocking
snapshot, and the changes after it put older rows into final epochs. In the other, the connector stopped at a truncation
that was only a repeat.

**Cause.** A snapshot that lies before a mark in MySQL's files was taken for one of a replica that is behind, which
clears the marks and the known truncations. But a blocking snapshot has the place at which Debezium paused, which after
a crash is an old one. With GTIDs that place is a transaction's number, so every blocking snapshot seemed to lie before.

**Fix.** The rule applies only to a snapshot that has its server's own place, which has no `server_id` and no GTID.

**Test.** `repeats_lose_after_a_blocking_snapshot_of_mysql_though_it_has_the_place_of_its_pause`.
