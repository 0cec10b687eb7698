# After a restore from a renamed copy, `load` did not find its place

**Fixed.**

**How it showed.** An independent test of the operator's tools copied a cluster's folder of the store to `restore`, and
restored that. A script of dated loads then failed at its first file.

**Cause.** The last part of the URL was taken for the old cluster's id.

**Fix.** Each backup writes the id into the file `cluster`, which a restore reads if the folder's name is no id. A store
that 0.6 wrote last lacks the file, so its folder must keep its name, as before.

**Tests.** `test_a_copy_of_a_backup_under_another_name_still_names_the_old_cluster`.
