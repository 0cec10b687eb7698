# `load` applied a whole table on top of its trial sample

**Fixed.**

**How it showed.** An independent test of the clients loaded 1,000 random rows of a table, and then all 1,000,000. Those
1,000 pairs had the sum 2.

**Cause.** Only the new file's 1,024 smallest hashes were compared, so a loaded file of under 1/250 of its rows was
missed.

**Fix.** `load` first reads the samples of the loaded files, and looks for them among all the new rows.

**Cost.** One look-up in a hash set for each row that is checked, and one more reading of the bookmarks.

**Test.** `test_a_table_is_refused_after_a_small_sample_of_it`.
