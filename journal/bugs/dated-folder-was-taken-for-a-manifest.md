# A backup in `backups/2027_01_08` could not be restored

**Fixed.**

An independent test of backups found that the backup succeeded, and the restore named a missing file.

**Cause.** Any URL that ended in three numbers after `backups/` was taken for a manifest's.

**Fix.** A name counts only if it prints back as it was given, with its 20 digits.

**Tests.** `test_a_folder_that_is_named_for_a_date_is_not_taken_for_a_manifest`.
