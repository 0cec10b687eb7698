# Three large batches, sent at once, kill the nodes for memory at every replay

**Fixed.**

**Cause.** A node took a batch if the forecast was within the limit *without* it, and knew nothing of what the other
nodes were storing.

**Fix.** A node works out how many more bytes fit, and the batch carries that `Room` into the log. The state refuses it
if what has committed since leaves too little, so of batches that race only those that fit together are acknowledged.
Rows count for at least 16 times their size until they are computed, however cheap the last were. A node that holds no
workers goes by the least room that the leader has heard of, and every node by the smallest budget. A batch that would
not fit in an empty cluster gets `413`.

**Test.** Three stories in `memory.rs`, from
`batches_that_fit_only_one_at_a_time_are_not_all_taken_by_different_nodes_at_once`.

**Cost.** 33 bytes for each batch in the log, whose format changes, as does the heartbeat's. A batch may now be refused
after its fragments are stored. The reservation suits the dearest rows, so a large batch can get `429` where the same
rows in small ones are taken. A batch's rows may take about a 30th of the budget on three small nodes, and a 60th on
one.

**One batch could still do it.** Rows that join two old rings expand about 64-fold before the close, not 16-fold. One
batch of a million, on two million old pairs, took a node to 2,978 MiB of 2,048. Until they are computed, rows now count
for 64 times their size, but for no more than 16 times plus three times the old state, so a first load is judged as
before. The largest such batch that is now taken peaks at 1,325 MiB. The old state includes what closed epochs have yet
to make: without that, a batch sent just after the pairs' close still took 2,507. The stories are
`rows_that_may_rework_the_state_count_as_the_dearest_until_they_are_computed` and the next. Near the limit, a job with
state takes as little as a quarter as much input at a time.

**Our own commands got `413`** on nodes of 256 MiB. `bench`, `replay` and the Kafka connector now send about 64,000 rows
at most, where they sent 250,000 and 200,000: see `a_small_node_is_sent_no_batch_that_could_never_fit`. A load takes
four times the commits, and a connector that is far behind three times the rounds. Such a node also
[refused loads that fit](small-node-refuses-input-that-fits.md), which is fixed.

**Argued only.** Dividing the room among the nodes needs no change to the log, but would refuse on 128 nodes a batch of
a 128th of what fits.
