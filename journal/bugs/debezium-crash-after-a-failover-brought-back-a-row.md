# Debezium's crash after a MySQL failover brought back a deleted row

**Partly fixed.**

**How it showed.** In an independent test, one transaction inserted and deleted a row. The primary failed when only the
insert was in Kafka. Debezium wrote both from the replica, crashed, and wrote both again. The row stayed for good.

**Cause.** The place of a repeat in the new server's log was not remembered. So the third insert passed for new, while
its delete was known.

**Fix.** `History::leave_out` remembers that place for as long as the original, also after a restart.

**What is left.** If the old server had written both events, the new server's insert passes for new, as
[before](debezium-repeats-were-guessed.md). If Debezium then returns to the old server before it writes the delete, the
row stays. This was found by reading, and
`known_bug_a_failover_and_a_failback_within_one_transaction_bring_back_a_deleted_row` shows it.

**Cost.** One more entry for each event that is repeated from another server.

**Test.** `a_crash_after_a_failover_within_a_transaction_brings_back_no_deleted_row`.
