# The Kafka connector's batch never fitted small nodes

**Fixed.**

**How it showed.** An independent test of the Kafka connector read a backlog into nodes of 256 MiB. They answered 429
for good.

**Cause.** A round is written before it is sent and cannot be split, and its size was a constant.

**Fix.** The size follows the memory budget of the node that answers (`batch_size.rs`). Splitting a refused round was
rejected, since another copy may still send it whole.

**Test.** `test_small_nodes_get_a_backlog_in_small_batches`.

**Cost.** Nodes of under 1 GiB get smaller batches.
