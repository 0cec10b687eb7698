# A full cluster refused the rows that would empty it

**Fixed,** for batches of up to about a thousandth of a node's budget.

**Found by** an independent test of the limits.

**How it showed.** Once links were refused, so were their removals. The runbook had the operator restart the nodes with
more memory than they had.

**Cause.** A removal takes memory for its history before it frees any, and every batch was held to the same limit. A
node refused a batch before it had read it.

**Fix.** Each row says what it can do, as its `Impact`, and a batch has the sum of its rows'. One that only frees may
take the forecast to 90% of the budget, so a node reads batches until it is past that.

**Cost.** A full node reads the batches that it then refuses. Removals of links that were never added do take memory,
and can use up this margin.

**Tests.** `a_full_cluster_takes_rows_that_only_free_memory_while_those_fit_in_its_budget`, and
[the seeded script](../../reproductions/fixed/full_nodes_outlast_every_input_heavy_reads_and_a_failure.py).
