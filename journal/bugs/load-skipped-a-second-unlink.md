# `load` skipped the second unlink of a pair, and called the epoch final

**Fixed.**

**How it showed.** A new user's test unlinked a false link, which a payment then made again. A second file with that
pair exited with 0, and the link stayed.

**Cause.** A file is known by its rows. Only for flags, ignored accounts and limits did `load` ask whether a skipped
file still stood.

**Fix.** It now folds the command's files into one effect for each pair, and looks the pairs up. It fails if applying a
skipped file again would make or remove a link, unless the pair is as it was in that file's epoch. Every unlinked pair
is looked up, and 1,000 others. [The decision](../what-load-remembers.md) says which commands are not checked, and why.

**Cost.** Skipped files that are checked are read twice. Loading unlinks again needs a token that may read.

**Tests.** `test_a_second_unlink_of_a_pair_is_refused_once_it_has_been_linked_again`,
`test_a_skipped_file_whose_link_has_gone_is_refused` and
`test_a_skipped_removal_is_refused_only_if_its_pair_has_changed_since`.
