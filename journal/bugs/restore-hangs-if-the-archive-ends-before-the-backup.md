# A restore onto several nodes hung if the archive ended before its last backup

**Fixed.**

**How it showed.** An independent test of the operator's tools backed a cluster up to its archive's URL, and stopped it
at once. `form --from` then said for ever that every node had read 70% of the backup. Restarts did not help.

**Cause.** Node 0 searches to the archive's end. It read a segment that lay wholly before the backup, and listed its
files of input. The other nodes are told the last entry to read, which was the backup's own, so they listed none. Node 0
asked them for its parts of those files, and they answered "not yet" for ever.

**Fix.** A segment's input is listed only if one of its entries is applied. So the list depends only on the backup and
the last entry, on which all nodes agree. A reader also promises only files that are in its own list, so an asker reads
any other itself. Either rule ends this hang.

**Cost.** None.

**Tests.** `test_a_backup_is_restored_on_several_nodes_though_its_archive_ends_before_it` and
`nobody_is_told_to_wait_for_a_file_that_its_reader_will_never_read`.
