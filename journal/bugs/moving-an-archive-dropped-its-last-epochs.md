# Changing an archive's URL dropped the epochs that it had yet to write

**Fixed.**

**How it showed.** A tester left it as a lead, and a test on real nodes confirmed it. Four epochs were waiting for the
old store when the URL changed. They reached neither store, and `status` counted no gap.

**Cause.** The keeper ended an archive as soon as the settings named another, or none.

**Fix.** It first waits for up to 20 s until the old store has the latest announced epoch. If that fails, and another
archive follows, it counts a gap.

**Cost.** The new archive begins up to 20 s later. With several epochs a second, the old store may never have the
latest, so a few are lost to both, and are counted. One that is announced between the end and the new backup may go
uncounted. A restore refuses its time.

**Test.** `test_an_archive_that_moves_leaves_its_last_epochs_in_the_old_store_or_counts_a_gap`.
