# Epochs were lost to an archive whose first backup could not be written

**Fixed.**

**How it showed.** It was a known issue, with no test. If no node could use the store as an archive began, or at a
change of build, the epochs until it was mended could never be restored. Any other outage of the store lost nothing.

**Cause.** The log restores nothing without an earlier backup by the same build. That backup began only once the store
answered, and by then the checkpoint that it needed had been trimmed.

**Fix.** The keeper begins the archive all the same, and an ordinary backup, which waits until some node has begun a
periodic one. The usual limits on disks and on waiting entries end both. Each build gets one such backup from a node.

To have the periodic backup itself wait was weighed. A keeper that alone lacks the store would then hold up the others.

**Cost.** During such an outage the disks keep one more checkpoint, and the input. The wait still counts as a gap,
though its epochs may prove restorable.

**The second fix.** That backup's state was only in the keeper's memory, so a restart lost it, and wrong credentials
take one. From format 19, each node encodes the state as it applies the entry that begins a build's first backup, and
keeps that in a section. Any node can then write the manifest, and they take turns. A first backup that began with a
sound store is kept too, and becomes an ordinary one if its node goes or the store fails it.

To store the state as a blob was weighed. It needs a new kind of blob, and leaves a moment in which only the keeper has
the state. The section needs no traffic. Its cost is that the ledger's state, and so each snapshot, is twice as large
until that backup ends.

Its first test failed once, when `status` already named the latest epoch, from the next periodic backup, and the log
before that was not yet in the store. The test was given more waits, and a second reader rejected that. Now `status`
holds the archive's epoch back until the kept backup and the log are both written.

**What is left.** A cluster that is still in format 18 defers as before, since nodes of 0.5 cannot keep a state. So a
change of build from 0.5 is now refused while the archive has trouble. That does not help if the store is lost
afterwards, which `an_upgrade_from_0_5_leaves_a_gap_if_the_store_is_lost_meanwhile.py` shows. With `--before` it shows
the refusal.

**Two finds by its tester.** An archive that had ever had a gap deferred nothing after a move, and counted no gap. Any
earlier gap had passed for the reason that there was no archive. That is fixed:
`test_an_archive_that_once_had_a_gap_keeps_its_epochs_if_it_moves_to_an_unreachable_store`. The other was that the
deferred backup failed if the keeper's store was mended last, which the second fix ends.

**Tests.** `test_an_archive_that_begins_without_its_store_gives_every_epoch_once_that_is_mended`,
`test_a_change_of_build_without_the_store_loses_no_epoch_once_that_is_mended`,
`test_a_restart_loses_no_epoch_that_waited_for_an_archives_first_backup`,
`test_a_builds_first_backup_outlasts_a_store_that_answers_but_takes_no_blob` and
`test_other_nodes_finish_the_first_backup_that_a_keeper_deferred`.
