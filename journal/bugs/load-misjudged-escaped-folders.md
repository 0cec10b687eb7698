# `load` misjudged escaped folders, and refused the first hour

**Fixed.**

**How it showed.** An independent test of `load` gave it the folders `action=%2B` and `action=-`, whose removals were
added. Flags in `hour=0` were refused until `hour=2` existed.

**Cause.** A folder of one character is judged by the folders beside it. Their names were not decoded, and marker files
counted as folders.

**Fix.** Names are decoded, only folders count, and those that are usually numbered from 0 are no verdict.

**Test.** `test_escaped_folders_and_markers_hide_no_verdict_and_the_first_hour_is_none`.
