# After a restore, the Kafka connector took transactions for compaction

**Fixed.**

**How it showed.** An independent test of the Kafka connector restored a cluster that was fed with transactions. Each
start sent a few of the missing batches, and stopped with "lost offset N to compaction". No release had this bug.

**Cause.** The search for holes fetches past its offsets. librdkafka drops the records that are left over, but the marks
that end transactions still move the position in the next search, which took that jump for a hole.

**Fix.** A mark only accounts for its own offset. A hole is shown by a later record, or by the partition's end.

**Test.** `test_transactions_do_not_pass_for_compaction_after_a_restore`.
