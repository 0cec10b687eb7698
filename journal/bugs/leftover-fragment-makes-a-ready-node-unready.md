# A fragment from before a restart made a ready node unready for a moment

**Fixed.** Such a fragment is still read back, but readiness no longer waits for that.

A node stored a fragment and was restarted, and the blob's descriptor committed only after the node had said that it was
ready. The node then doubted the fragment until it had read it back, and was unready for that one read. But a descriptor
that commits after a node's start never counts on what an earlier run confirmed.

The simulator's operator, who replaces one disk after another, happened to look during that read:
`every_promise_holds_while_a_node_of_another_cluster_talks_and_removed_nodes_lie`, seed 3, once a change to the ledger
had moved every packet.

If the fragment turns out to be torn, the node is still unready until it has rebuilt it.
