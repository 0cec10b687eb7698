# A backup to a bare mount point succeeded

**Fixed.**

An independent test of backups restarted one node of three before its `file://` store was mounted. `backup` through that
node reported epoch 1, and a restore gave epoch 0.

**Cause.** Each use of the store made its folder afresh, and only the node that began a backup checked it. One node's
view of a path was taken for the store.

**Fix.** Every node makes an empty `seen-by-NODE` in the folder that it sees. A node uses a folder only if a majority of
the voters has done so, and checks again after writing. A second node's word would not do, since two nodes may share a
machine. Nodes of release b7f5093d sign nothing, so in format 16
[a folder that they have written to](backup-hangs-during-a-rolling-upgrade.md) also counts.

**Cost.** A backup to a new folder needs a majority that can write there. A node without the mount takes 10 s to say so.
Each use lists the folder's top twice, and each node looks at it once a second.

**Test.** `test_a_node_that_has_not_mounted_the_store_finishes_no_backup`.
