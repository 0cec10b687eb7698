# Epochs could not be restored, and `status` said `gaps: 0`

**Fixed.**

An independent test of upgrades kept the store away across an upgrade, and again before a cluster's first backup. The
epochs until its return could never be restored, and no gap was counted.

**Cause.** Only the end of an archive counted a gap. But its log restores nothing without a backup by the same build.

**Fix.** Once that backup is 5 s overdue and an epoch has been passed over, any node logs `CountGap`. We rejected ending
the archive, which would also drop the old build's epochs that still wait for the store. If only some nodes lack the
store, [the others make the backup](one-node-without-the-store-stopped-backups.md).

**Cost.** A new step in format 17. Those epochs are reported, and still cannot be restored: to keep them, the cluster
would have to pin a whole checkpoint through any outage. The 5 s begin again if every node restarts.

**Tests.** `test_epochs_that_pass_before_an_overdue_first_backup_count_as_one_gap`.
