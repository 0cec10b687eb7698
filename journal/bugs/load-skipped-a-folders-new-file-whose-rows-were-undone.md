# `load` skipped a folder's new file whose rows had been undone

**Fixed.**

**How it showed.** A review of the known issues. Monday's file linked a pair, which was then unlinked. Tuesday's file
had the same rows. In a folder, beside a new file or with `--at`, it was skipped with success, and the pair stayed
apart.

**Cause.** `load` did not ask about links in those commands, since one unlink would then fail every later load of a
growing folder. It knew a file only by its rows, so it could not tell Tuesday's from Monday's.

**Fix.** A file's record has a hash of its path and its time of modification. Any other file with those rows, and any
pipe, is checked wherever it lies. The hash decides only whether to ask, so a copy of a folder is still never applied
twice. A pair that a later file of the command changes counts as that file's.

An independent test of inputs found three faults in the first fix. It left out a later file that had kept its path, so a
renamed folder was refused for good. It added up files in the command's order, though the cluster had applied them in
another. And a later sighting hid a pair, though that takes nothing back. Each has a test in `test_load_again.py`.

**Cost.** If a folder is copied or written anew, and a sampled link of its old files has gone since, `load` fails until
it is given `--skip-loaded`. Files that release 0.6 loaded have no such hash, and at first were not checked. Now they
are, until one command has passed or was given that option, which records their hashes.

**Tests.** `test_a_folders_file_that_release_0_6_loaded_is_checked_until_a_command_has_passed`,
`test_a_folders_new_file_does_not_pass_for_an_old_one_whose_link_has_gone`, and for the ordinary case
`test_a_copy_of_a_growing_folder_is_taken_though_its_later_files_take_links_back`.
