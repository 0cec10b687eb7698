# One node with a late mount ended the archive

**Fixed.**

An independent test of backups restarted one node of three before its store was mounted. The archive had 13 gaps in
45 s, though the store had lost nothing.

**Cause.** That node took the files that it did not find on its bare mount point for losses.

**Fix and cost.** Those of [the backup that succeeded there](a-backup-on-a-bare-mount-point-succeeded.md). We rejected a
marker that is written once, as the archive begins: a store that was really emptied would look unmounted to every node
for good. Signatures come back by themselves, and the loss is then counted.

**Tests.** `test_a_node_that_has_not_mounted_the_store_leaves_no_gap`.
`test_an_archive_that_is_deleted_begins_again_with_a_backup` still has the real loss.
