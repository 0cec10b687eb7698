# `vouch` changed a data folder of another format

**Fixed.**

**How it showed.** In a check from outside, `vouch` was run on a folder of format 14. It exited with 0, wrote to the log
and renamed the witness. The old build still ran on that folder, but only because the log's file had not changed between
the two formats.

**Cause.** `vouch` needs no configuration, and so never read the file `owner`, which names the format.

**Fix.** It reads that first, and refuses with the line that a node gives.

**Test.** The end of `a_folder_that_is_in_use_or_is_anothers_is_refused`.

**Cost.** None.
