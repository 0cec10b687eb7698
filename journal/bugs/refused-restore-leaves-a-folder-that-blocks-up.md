# A refused restore leaves a folder that blocks `up`

**Fixed.** `up audit --from URL` was refused for a backup with text ids, and the same command with `--ids text` was then
refused for contradicting `audit/cluster.toml`. The same went for `--kinds` and `--workers`.

**Cause.** Only the nodes can read the store, so `up` writes the settings before it learns that they are wrong.

**Fix.** If `up` has made the folder itself, and the restore fails before it has asked for a cluster to be formed, it
deletes the folder.

**Test.** `up_can_be_corrected_after_its_restore_is_refused_and_deletes_no_folder_but_its_own`.
