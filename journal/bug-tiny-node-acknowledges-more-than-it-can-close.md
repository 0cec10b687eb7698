# A node of under 256 MiB acknowledges a first batch that takes it over its budget

**Fixed.**

**How it showed.** Once
[an empty cluster took any batch under the `413` size](bug-small-node-refuses-input-that-fits.md), we sent lone nodes
the largest that they would take, of separate pairs, closed the epoch, and restarted them. A node of 112 MiB peaked at
129, one of 192 at 216, and one of 224 at 241.

**Cause.** Before any input, nothing shows what the process will take for itself at a close or a replay. That is much
the same at any size, and on so small a node the quarter that the limit leaves could not hold it.

**Fix.** The largest batch leaves up to 40 MiB under the limit, and no reservation may use the budget's last 40 MiB.

**Test.** `a_tiny_node_keeps_the_room_that_the_process_itself_needs_for_a_close`. Twenty runs on real nodes of 96 to 256
MiB stayed within the budget. The closest, with one worker, was 220 of 224; peaks vary by a third from run to run.

**Cost.** The `413` size is 0.9 MiB lower on a lone node: about 165,000 rows at 256 MiB, where it was 215,000.

**Tried.** A margin of at least 56 MiB for all input, with no other limit on a batch, left 8 of 56 runs over the budget.
