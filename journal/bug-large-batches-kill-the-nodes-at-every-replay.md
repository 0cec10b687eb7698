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
one: `bench` needs 560 MiB on a single node.

**Argued only.** Dividing the room among the nodes needs no change to the log, but would refuse on 128 nodes a batch of
a 128th of what fits.
