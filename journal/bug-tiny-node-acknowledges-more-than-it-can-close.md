# A node of under 256 MiB acknowledges a first batch that takes it over its budget

**Partly fixed.**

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

**Still open.** The 40 MiB under the limit hold only for one batch. A second may borrow, and the first 24 MiB of growth
count as buffers. A lone node of 192 MiB with one worker took 100,000 pairs and then 50,000 in the same epoch, and
peaked at up to 220 at the close or the replay. Of 26 runs with one worker at 192 or 208 MiB, 7 passed the budget. None
did at 224 MiB or more, or with more workers, but those had few runs.
`known_bug_a_tiny_node_takes_a_second_batch_that_it_cannot_close_within_its_budget` shows that the batch is taken, and
not the peak. We did not try to widen the margin again, since that
[refuses input that fits](bug-small-node-refuses-input-that-fits.md).

A node of 80 MiB or less now gives `413` to every batch, even of one row.
