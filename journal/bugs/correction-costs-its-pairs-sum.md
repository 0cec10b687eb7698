# Unlinking or ignoring a busy pair kills a node at every replay

**Fixed.**

**Found by** independent tests of the answers and of recovery.

**How it showed.** One row of `unlinks` for a pair with a sum of 8M took a node from 200 to 1,022 MiB.

**Cause.** A correction made one change for each unit of the difference, and each was sent and logged.

**Fix.** An end carries any delta, and crosses zero in two steps. A delta that a logged byte cannot hold is logged as
that one end leaving with its old sum, in an event that the last release has too.

**Cost.** A branch for each end that is sent or applied.

**Test.** `pairs_with_large_sums_are_unlinked_sighted_cut_and_released` checks the answers.
`reproductions/fixed/acknowledged_rows_take_a_node_past_its_memory.py` bounds the memory.
