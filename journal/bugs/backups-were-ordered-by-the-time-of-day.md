# A corrected clock restored an older backup

**Fixed.**

An independent test of backups made one backup with the clocks two hours ahead, and another after they were put right. A
restore of the latest gave the first.

**Cause.** Manifests' names sorted by the time at which they were taken.

**Fix.** They sort by their place in the log. If the file `latest` names a backup that is later by the clock and earlier
in the log, an earlier release has written two histories there, and the restore names both.

**Tests.** `test_the_latest_backup_is_the_last_in_the_log_though_the_clocks_were_set_back`.
