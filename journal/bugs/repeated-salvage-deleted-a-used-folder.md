# A repeated salvage could delete a folder that had been used

**Fixed.**

A review of [an earlier fix](interrupted-grow-could-not-be-run-again.md) found it. A salvage or `grow` was killed at its
last step, and its nodes were started and took input. The same command then replaced their folders, with every batch
since.

**Cause.** A folder passed for unused if it lacked the note of its node's settings. A full disk leaves no such note, and
nor does an earlier release. Nor does a folder get one when it gives its vote to a copy.

**Fix.** A salvage notes a hash of each log that it writes. It takes folders back only while it holds their locks, and
only if every log still has that hash. A mere mark that nodes remove would not do, since an earlier release would leave
it.

**Tests.** `test_a_salvage_that_is_run_again_never_replaces_a_folder_that_was_used`.
