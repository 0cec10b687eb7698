# A file of flags that the last release had loaded was applied again

**Fixed,** before any release had it.

**How it showed.** An independent test of upgrades loaded files of every input with release 63785029, upgraded, and ran
the same commands again. One file was sent a second time: that of flags in which some accounts had two values. It would
have flagged again any account that an analyst had cleared since.

**Cause.** `load` now sends only each key's last row, and knows a file by a hash of the rows that it sends. The release
had recorded the hash of all the rows.

**Fix.** Such a file also counts as loaded if the cluster has a finished record under that earlier hash. Its values are
then compared with the job's, as those of any skipped file are. An unfinished record does not count, since the two
programs cut the file into different batches.

**Test.** `test_a_file_of_settings_that_the_last_release_loaded_is_not_applied_again`.
