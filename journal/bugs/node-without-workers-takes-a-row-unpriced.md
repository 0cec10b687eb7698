# A spare or a restarted node takes a row that the others refuse

**Fixed.**

**Found by** an independent test of [the reserves](../reserving-for-the-stages.md).

**How it showed.** A row of `ignored` got `429` from a member. A spare acknowledged it, as did the member just after a
restart, and it killed nodes at every replay.

**Cause.** A node prices a row by its own workers, and took their absence for a price of nothing.

**Fix.** A job names the inputs that can rework its state. A node with no workers, or with recovering ones, takes those
only if twelve times the state would fit. Otherwise it answers `429`, and says to use a node that has workers.

**Cost.** A producer of those inputs that knows only a spare's address is refused. To have the spare ask a member would
be better, and was not built.

**Test.** `a_node_without_workers_leaves_a_row_that_may_rework_the_state_to_one_that_has_some`.
