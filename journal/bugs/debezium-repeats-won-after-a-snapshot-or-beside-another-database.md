# Repeats won after a blocking snapshot, or beside another database

**Fixed.**

**How it showed.** An independent test with a real Debezium killed it. Deleted links came back in 45 of 195 epochs if a
signal was repeated, and in 10 of 58 if two shards shared the topic.

**Cause.** A repeated snapshot has the stream's old place, so it passed for a restored database, and all eras were
cleared. Two logs in turn began an era at each change.

**Fix.** Each partition keeps a mark for each Debezium and log. A snapshot clears those only if its time has gone back
too. A repeated truncation is known by its table's last one, whichever partition it goes to.

**Tests.** `repeats_lose_though_a_blocking_snapshot_is_repeated_among_them`,
`repeats_lose_though_another_database_shares_their_topic`,
`a_repeated_truncation_removes_nothing_whichever_partition_it_goes_to`.
