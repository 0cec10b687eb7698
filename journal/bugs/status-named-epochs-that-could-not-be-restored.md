# `status` named epochs that could not be restored

**Fixed.**

An independent test of backups and its follow-up found three ways. A mount came back and hid the backup that had been
made without it. A store lost its last files. A rolling upgrade was rolled back before its backup. Each time `status`
had no trouble, and a restore failed or gave an old epoch.

**Cause.** The ledger counted an epoch as restorable when a write had ended. A restore decided by other code.

**Fix.** The keeper runs the restore's search, and keeps it going each second as segments are added. It also looks again
for the newest file, and for eight older ones in turn. A loss, or a change of build that no backup bridges, ends the
archive, which counts a gap and brings a backup. A second, fresh search must agree first, and a store that does not
answer proves nothing. A segment is written only if `latest` names a backup of this very archive. The status has no
epoch between a change of build and its backup.

**Not chosen.** A segment's writer cannot look for the segment before, since the state does not have its name. If a
segment counted only once the keeper had read it back, a new keeper would hold the archive up while it read an hour of
log.

**Cost.** The keeper holds a second copy of the ledger's state, applies the log twice, and makes about eleven more
requests a second. The status can be a second or two ahead of the check, and the loss of an old file can take longer to
find.

**Tests.** `test_a_store_that_loses_something_counts_a_gap_and_gets_a_new_backup` and
`test_a_store_that_is_mounted_again_gets_a_backup_of_the_archive_that_began_without_it`. The rollback has none yet, but
the finder's script passes.
