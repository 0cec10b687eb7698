# A removed node's key could forge an announcement

**Fixed.**

**How it showed.** With the key of a removed node, and no token, one message made the cluster announce an open epoch
with a made-up digest.

**The cause.** Only the ledger asked whether a sender was still a member, and not everywhere. By reading, the same key
could stop any node with a notice of removal, have it quarantined with a hello, or speak in any name through a bundle.

**The fix.** [The same rule](node-of-old-cluster-makes-false-announcements.md). An id that has been removed is
judged by that alone, whatever credentials it claims. Its hellos, notices and bundles count for nothing, and a relay
passes on only what came from the sender itself.

**The tests.** `a_question_that_was_answered_before_its_node_was_removed_is_not_answered_after` in the cluster's
`strangers.rs` plays the very same bytes before and after, direct, relayed and in another's name. The ledger's
`strangers.rs` does so for notices and hellos. They replace the script, which any new wire format would have passed.

**The cost.** None beyond that rule's.

**A second reading** found that every node with an empty log, as after `add-node` or a new disk, believed the key again
until it had caught up. A node now also goes by the ids that its `cluster.toml` lists as removed. The test is
`nor_one_that_has_lost_its_log_…` in the ledger's `strangers.rs`.

**What is left.** A node cannot act on a removal that is in neither its log nor the file that it started with. The key
of an id that was never added is believed by the ledger, which cannot tell it from a node that was added while this one
was away. So [no command writes such a key](refused-addition-leaves-a-key-that-is-believed.md).
