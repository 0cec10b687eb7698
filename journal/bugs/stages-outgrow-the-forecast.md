# A limit, a mark, sightings or a lapse kill the nodes at every replay

**Partly fixed.** A row that cuts most of a half-full graph is refused, and
[a survey misses some cases](../reserving-for-the-stages.md#what-it-misses).

**Found by** independent tests of the answers and of recovery.

**How it showed.** One row of `hub_limits` cost three nodes of 512 MiB 61 kills in 80 s. So did ignoring a placeholder,
an epoch of 3.2M sightings, and an empty epoch in which 2.4M lapsed.

**Cause.** The stage held several copies of every link that it reached, and the forecast followed only the bytes of
input.

**Fix.** Each link is corrected as it is met, and the job [reserves](../reserving-for-the-stages.md) for the rest. The
first alone still let a placeholder kill its node.

**Cost.** A cluster holds up to a third fewer sightings that lapse together. A row that would not fit on a bare majority
is refused.

**Test.** `crates/fraud/tests/fraud/reserves.rs`, `a_row_whose_work_would_not_fit_is_told_of_a_budget_in_which_it_does`,
`history_gives_way_to_a_batch_that_keeps_being_refused_but_not_to_one_refusal` and
`reproductions/fixed/acknowledged_rows_take_a_node_past_its_memory.py`.
