# A new leader answered a read before an acknowledged entry was final there

**Fixed.**

**How it showed,** in the ledger's simulated world only. A leader of five acknowledged a close, and died. A follower was
resumed from when it had the close and not the [record of its commit](two-resumed-nodes-elect-a-false-entry.md). The
only other node that had both could not reach it. The follower was elected and kept the close, but its first read said
that the epoch was open.

**The cause.** A read waited for what the leader had applied, once an entry of its own term had committed. That is
enough only while no record is forgotten.

**The fix.** A read also waits for the entries of earlier terms to be final. The test is
`a_new_leader_that_has_forgotten_a_record_answers_no_stale_read`.

**The cost.** The first reads after an election may wait for one more commit.
