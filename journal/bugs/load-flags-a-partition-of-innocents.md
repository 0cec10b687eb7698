# `load` flagged the accounts in a folder `is_fraud=0`

**Fixed.**

**How it showed.** An independent test of the clients loaded a table that was partitioned by its label. All 1,000
accounts were flagged, of which 10 were fraudsters. The same table in one file was refused.

**The cause.** A folder's value of one character was skipped, so that `hour=0` would pass.

**The fix.** Such a folder is judged as a column would be that held the values of all the folders beside it.

**Its cost.** Flags under `hour=0` need `--ignore hour` while there is no later hour than 1, as they do in one file.

**Not chosen.** Judging only the command's files would refuse `hour=0` whenever it is loaded by itself.

**Tests.** `test_folders_are_judged_as_the_column_that_they_stand_for`.
