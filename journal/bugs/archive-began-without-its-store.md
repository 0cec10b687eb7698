# Epochs were lost to an archive whose first backup could not be written

**Partly fixed.**

**How it showed.** It was a known issue, with no test. If no node could use the store as an archive began, or at a
change of build, the epochs until it was mended could never be restored. Any other outage of the store lost nothing.

**Cause.** The log restores nothing without an earlier backup by the same build. That backup began only once the store
answered, and by then the checkpoint that it needed had been trimmed.

**Fix.** The keeper begins the archive all the same, and an ordinary backup, which waits until some node has begun a
periodic one. The usual limits on disks and on waiting entries end both. Each build gets one such backup from a node.

To have the periodic backup itself wait was weighed. A keeper that alone lacks the store would then hold up the others.

**Cost.** During such an outage the disks keep one more checkpoint, and the input. The wait still counts as a gap,
though its epochs may prove restorable, since after a restart of every node none would know that they had been lost.

**What is left.** The backup's state is only in the keeper's memory, so a restart loses it. Wrong credentials take one.
`known_bug_a_restart_loses_the_epochs_that_waited_for_an_archives_first_backup` shows that. The cure is to store that
state as a blob, so that any node can write the manifest. It would also end
`known_bug_a_request_for_a_backup_fails_if_only_its_node_cannot_use_the_store`. It was not tried.

**Two finds by its tester.** An archive that had ever had a gap deferred nothing after a move, and counted no gap. Any
earlier gap had passed for the reason that there was no archive. That is fixed:
`test_an_archive_that_once_had_a_gap_keeps_its_epochs_if_it_moves_to_an_unreachable_store`. The other is open. The
deferred backup fails at its first error once a periodic one has begun, as when the keeper's store is mended last.

**Tests.** `test_an_archive_that_begins_without_its_store_gives_every_epoch_once_that_is_mended` and
`test_a_change_of_build_without_the_store_loses_no_epoch_once_that_is_mended`.
