# One node that could not reach the store failed every backup

**Fixed.** The node that begins a backup must reach the store, so
[the command asks others](one-node-without-the-store-stopped-backups.md).

An independent test of backups cut one node of five off from S3, and 8 backups of 8 failed.

**Cause.** Shares never passed on, and the first error failed the backup.

**Fix.** Shares pass on every ten seconds, as those of segments do. Only the node that began a backup fails it. The
keeper does not pass its duty on, since nodes whose settings differ in a rolling restart would then begin and end the
archive in turn.

**Cost.** A long backup may copy a share twice in each round.

**Tests.** `test_a_node_that_cannot_use_the_store_leaves_its_share_of_a_backup_to_the_others`.
