# `load` read a folder in S3 by other rules than on a disk

**Fixed.**

**How it showed.** An independent test of the clients loaded the retired files of an Iceberg and a Paimon table from S3.
A keyed folder had another order there, and `region=0/` of flags was refused only there.

**Cause.** The bucket had copies of the rules. It looked only at the first object of a log, dropped every error of that
listing, sorted whole keys, and could not see the folders beside one.

**Fix.** A disk and a bucket only list. The order, the search for logs and the judging of folders are each written once,
above that. Only a listing that is forbidden counts as empty.

**Tests.** `test_a_log_is_found_whichever_of_its_files_comes_first` and
`test_folders_are_read_as_columns_and_in_one_order`, each on a disk and in a bucket.
