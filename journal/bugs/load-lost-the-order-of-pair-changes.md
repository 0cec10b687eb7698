# `load` kept the links that a log of `pair_changes` unlinked

**Fixed.**

**How it showed.** A new user's test loaded 302,800 changes. Of 2,800 pairs that the log unlinked, 2,400 stayed.

**Cause.** Within an epoch an unlink comes first, and `load` cuts its epochs by the clock. Its eight lanes could also
let a later row overtake an unlink.

**Fix.** A file sends no row that a later unlink of its own clears, and sends one batch at a time if it has any unlink.
A file that clears an earlier one's rows begins in a later epoch. Two such files in one folder are refused, since they
have no order. The rows are dropped after the file's id is made, so ids are as before.

**Cost.** Several files with unlinks are read once more. A batch may now differ from the one that release 0.6 sent,
which [at first stopped its unfinished loads](load-could-not-finish-a-log-of-0-6.md).

**Tests.** `test_a_log_of_pair_changes_gives_the_links_of_its_order_however_it_is_cut` and
`test_a_folder_of_pair_changes_is_refused_if_its_files_order_matters`.
