# A new node crashed at every start on another node's fragments

**Fixed.**

**How it showed,** in the ledger's simulated world. A node was added with a folder that held another node's fragments
and no log, as when a machine is cloned, or is added again after its removal. It panicked within seconds of catching up.
Each start would do the same, while the change of nodes waited for it.

**The cause.** The blobs from before it was added have no fragment for it. But the scrub read the ones that it held,
found them unsound, and had them rebuilt. That asked for a shard beyond the last.

**The fix.** A node deletes what it holds of a blob that has no fragment for it. The
[quarantined copy](../quarantine.md) that such a folder gets at its first start keeps them.

**The test** is `a_new_node_may_come_with_the_fragments_of_another`, in the ledger's `resizing.rs`.

**The cost.** None.
