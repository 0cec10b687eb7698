# A removed node's key could exhaust any node's memory

**Fixed.**

**How it showed.** A real node that knew of the removal took 64 MiB of one unfinished message from that id, and would
have taken any amount. The runbook says that such a key is of no use.

**The cause.** A removed node's connection is opened, so that it can be told. Only the ledger judged the sender, and it
sees a message only once that is whole. Since
[a message may have any length](epoch-never-ends-after-one-large-step.md), nothing bounded it. By reading, the
replies to small messages could pile up too, if they were never read.

**The fix.** The transport is told twice a second which nodes have been removed, and closes a connection once it has
taken 1 MiB more from such a node. That drops the replies too. An honest node is told at its first message.

**The test** is `a_removed_node_cannot_fill_the_memory_with_a_message_that_never_ends`, in the server's
`transport/removed.rs`.

**The cost.** None. The key can still call again and again, and so use a node's link and processors, as any stranger
can.
