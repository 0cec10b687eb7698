# A restore took the settings of the last backup

**Fixed.**

An independent test of operations changed a cluster to manual epochs, and lost it before its next hourly backup. The
restored cluster had the earlier timer, which closed an epoch that was yet to be resent.

**Cause.** Only a backup wrote the settings to the store.

**Fix.** Settings change only with a restart, so each node also writes them with the first segment of the log that it
archives in a run.

**Tests.** `test_an_archive_has_the_settings_that_were_changed_since_its_backup`.
