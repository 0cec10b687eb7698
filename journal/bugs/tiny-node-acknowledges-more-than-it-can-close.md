# A node of under 256 MiB acknowledges a first batch that takes it over its budget

**Fixed,** in two steps.

**How it showed.** Once
[an empty cluster took any batch under the `413` size](small-node-refuses-input-that-fits.md), we sent lone nodes
the largest that they would take, of separate pairs, closed the epoch, and restarted them. A node of 112 MiB peaked at
129, one of 192 at 216, and one of 224 at 241.

**Cause.** Before any input, nothing shows what the process will take for itself at a close or a replay. That is much
the same at any size, and on so small a node the quarter that the limit leaves could not hold it.

**Fix.** The largest batch leaves up to 40 MiB under the limit, and no reservation may use the budget's last 40 MiB.

**Test.** `a_tiny_node_keeps_the_room_that_the_process_itself_needs_for_a_close`. Twenty runs on real nodes of 96 to 256
MiB stayed within the budget. The closest, with one worker, was 220 of 224; peaks vary by a third from run to run.

**Cost.** The `413` size is 0.9 MiB lower on a lone node: about 165,000 rows at 256 MiB, where it was 215,000.

**Tried.** A margin of at least 56 MiB for all input, with no other limit on a batch, left 8 of 56 runs over the budget.

A node of 80 MiB or less now gives `413` to every batch, even of one row, and so can one of 96. That told the client
only to split the batch, and now names `--memory` too: `a_node_that_has_room_for_no_row_says_that_it_needs_more_memory`.

Under 160 MiB, those last 40 MiB begin below the limit, and a `429` said that 72 MiB was "over 75%" of 112. It now says
that too little is left for the process: `its_refusals_claim_to_be_over_the_limit_only_if_they_are`.

## Several batches still passed the budget

A lone node of 192 MiB with one worker took 100,000 pairs and then 50,000 in the same epoch, and peaked at up to 220 at
the close or the replay. We had blamed what a second batch may borrow.

**Cause.** The forecast, of about 130 MiB, was right. The rest was free memory, which a node
[keeps](../node-memory.md#huge-pages) until it next looks at its size, four times a second. A small node's whole close
can fall between two looks. With `MIMALLOC_PURGE_DELAY=0` the same rows peaked at 119 to 122.

**Fix.** A node with a budget of under 1 GiB gives memory back as soon as it is free. Admission has not changed.

**Test.** `a_tiny_node_closes_and_replays_several_large_batches_well_within_its_budget`, on a real process. It peaks at
115 to 123 MiB against a bound of 144, and failed 13 runs in 14 without the fix. It replaces a story which demanded that
the second batch be refused, though it fits.

**Result.** We loaded lone nodes of 96 to 400 MiB until they refused, with 1, 2 and 8 workers, in epochs 0 and 1, then
closed and restarted them. Of 48 runs, three passed the budget without the fix, by up to 24%. With it the highest peak
was 76% of the budget, and they took more rows: 244,000 at 192 MiB, where it was 215,000. With 32 threads it was 88%.
`scripts/load_until_refused.py` was right for all 37 shapes at 256 MiB on 32 cores, with a highest peak of 165 MiB.

**Cost.** Such a node faults its buffers in again and again. `bench` with `payments` at 768 MiB took about a fifth more
CPU: 14.7 to 16.8 s in three runs on a busy machine, where it took 12.2 to 12.5.

**Tried.** To draw the line at 512 MiB left a node of that size, with 32 threads, peaking at 460. At 1 GiB the highest
was 823 MiB. To do without huge pages saved 20 MiB more, but alone it still left peaks of 177.
