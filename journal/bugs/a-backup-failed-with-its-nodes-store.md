# A request for a backup failed if only its node could not use the store

**Fixed.**

**Found by** an independent test of the archive.

**How it showed.** One node had wrong credentials. `POST /v1/backups` there gave a backup that failed, though the others
could have written it. Only the command `backup` went on to another node.

**Cause.** Only the node that began a backup had its state, so only that one could write the manifest.

**Fix.** The node first tries the store, for up to 2 s. If it cannot use it, it *offers* the backup: every node keeps
the state, as for an archive's first backup, and tries the store. The first that can use it adopts the backup, under the
same id. If none has after 3 s, it fails with the first node's reason.

The try at first only read, so an independent test still failed a backup with credentials that could not write. It now
writes a file too.

**Cost.** A wrong URL is reported 3 s later for each node that is asked. A backup to the archive's own URL is not
offered, since a kept backup there means another thing. The archive's periodic backups pass from node to node anyway.

**Tests.** `test_a_backup_is_made_though_the_node_that_is_asked_cannot_use_the_store`, and the one after it.
