# A keyed load ignored a folder named `until`

**Fixed.**

**How it showed.** A new user's test loaded a keyed table that was partitioned by `until`. A link whose time had passed
never lapsed. `version=9/` was dropped too.

**Cause.** Folders gave values only to `delta` and `value`, and were not compared with the names that a column may not
have.

**Fix.** They give `until` and `op` too. A folder is refused wherever a column of its name would be, in any input.

**Tests.** `test_folders_are_read_as_columns_and_in_one_order`.
