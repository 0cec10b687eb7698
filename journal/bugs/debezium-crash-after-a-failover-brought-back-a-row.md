# Debezium's crash after a MySQL failover brought back a deleted row

**Fixed.**

**How it showed.** In an independent test, one transaction inserted and deleted a row. The primary failed when only the
insert was in Kafka. Debezium wrote both from the replica, crashed, and wrote both again. The row stayed for good.

**Cause.** The place of a repeat in the new server's log was not remembered. So the third insert passed for new, while
its delete was known.

**Fix.** `History::leave_out` remembers that place for as long as the original, also after a restart.

**The second fix.** If the old server had written both events, the new server's insert still passed for new. An epoch
could show the row again, and after a failback it stayed for good.

An insert, its delete and the same insert at a third place are also what a transaction writes that really inserts
twice, so no rule can be right for both. But Debezium never goes from new events to repeats without a break. So such a
change is new if it was read within a second of its partition's newest event, and further on in the same file.
Otherwise the connector stops, until `--no-failover-before` or `--set-aside-before` says which it is.

**Cost.** One more entry for each event that is repeated from another server. A MySQL transaction that makes one change
twice stops the connector if Debezium stalls or restarts just before the second. The random test of retries and restarts
has such a case, and no failovers, so it now gives that word for the first new change after a restart.

**Tests.** `a_crash_after_a_failover_within_a_transaction_brings_back_no_deleted_row`,
`a_change_that_the_last_transaction_undid_is_refused_if_a_failover_may_have_repeated_it` and
`a_failover_and_a_failback_within_one_transaction_bring_back_no_deleted_row`.
