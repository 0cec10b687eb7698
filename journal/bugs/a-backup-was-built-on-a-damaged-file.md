# A backup succeeded on top of a damaged file

**Fixed.**

**How it showed.** An independent test of the operator's tools changed one bit of a checkpoint's file in the store.
Later backups succeeded, `status` had no gap, and none of them could be restored.

**Cause.** Backups share files, and knew one to be there by its length. The archive's audit only looked for names.

**Fix.** A backup reads each file that it means to share, and writes it again unless its checksum holds. The audit also
reads files, at up to 256 KiB a second, and takes damage for a loss: it counts a gap, and brings a backup.

**What failed.** At first the audit read one file a second, in one order. An independent test of the fix showed that an
archive adds files faster than that at two rows a second, so the backup's own never had their turn. Now each round reads
one of the backup's files and one of the later ones. Its test then showed that the audit's second try began again from
the first file, and so passed. It now reads the file that failed.

**Cost.** Each backup reads from the store as much as it shares, which is at most the checkpoint and the input since. A
busy archive grows faster than the audit reads, so damage to its input may be noticed only by a restore. The next backup
needs none of that input.

**Tests.** `test_a_backup_writes_a_damaged_file_again`,
`test_the_archive_finds_a_damaged_file_of_input_and_backs_up_past_it`,
`test_an_archive_that_keeps_growing_finds_a_damaged_file_of_its_backup`.
