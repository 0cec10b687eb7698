# A backup that was named came back as a later epoch

**Fixed.**

An independent test of backups restored a manifest at an archive's URL, and got the load that it was meant to undo.

**Cause.** The archive was replayed to its end from any manifest.

**Fix.** A manifest with no `--at` stands for that backup alone.

**Tests.** `test_a_backup_that_is_named_is_restored_without_the_archive_that_follows_it`.
