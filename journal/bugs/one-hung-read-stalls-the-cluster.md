# One hung read on one disk stopped all announcements

**Fixed.**

**How it showed.** After a restart, one read of a batch never returned. No epoch was announced again, though both other
nodes had a whole copy, and the node stayed ready.

**The cause.** A holder told readers how long it had gone without finishing *any* read. The scrub kept finishing some,
so the reader never asked another holder.

**The fix.** The ledger keeps the disk's unfinished requests in order, by kind, and times the oldest of each from when
it became the oldest. Readers hedge after a second of that, and pass the holder over after ten. From then the node is
not ready either, nor when a read of its log's file hangs. The time since a request was *made* would not do: on a slow
disk that is mostly its queue, and every reader would ask twice.

**The tests.** `a_read_that_hangs_is_asked_of_another_node_and_its_own_is_not_ready` in the cluster's stories, and
`neither_a_long_queue_nor_a_long_write_is_taken_for_a_request_that_hangs` in the ledger. The simulator has the fault
`RequestHung`, which a minority may be left with for good.

**The cost.** A disk that takes over 10 s for one read, while the others are quick, is not ready until it ends. No
generation is started for it. A request that has hung is not made again, so a cluster of one waits for its operator to
restart it.
