# Hung checkpoint writes stopped all checkpoints, unseen

**Fixed.**

**How it showed.** One sync of a chunk never returned, on two nodes of five. No checkpoint was sealed again, while input
went on and every node was ready.

**The cause.** Batches have a thread of their own, and each that was written reset the one clock by which a disk was
seen to hang. So writers went on counting on those holders.

**The fix.** As [for reads](one-hung-read-stalls-the-cluster.md), the oldest write of each urgency is timed by
itself, and only progress on that write resets its clock. After 10 s the holder says that a write has hung, and is not
ready. Writers then code for the other nodes. They do so for batches too, since the chunks that wait behind the hung one
take up the holder's room.

**The test.** `checkpoints_go_on_without_the_nodes_on_which_their_writes_hang`, in the cluster's stories.

**The cost.** One more byte in the answer to a ping, which changes the protocol. A checkpoint is held up for 10 s by a
hang. No generation is started for it.
