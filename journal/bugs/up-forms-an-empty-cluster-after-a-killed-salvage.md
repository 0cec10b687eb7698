# `up` forms an empty cluster after a salvage that was killed

**Fixed.**

**How it showed.** `salvage new …` was killed, and `up new` then served a cluster without the old data, and said
nothing. The old folders were unharmed.

**The cause.** A salvage that has not finished leaves only `salvage.partial`, and the folder still has its permit.

**The fix.** `up` and `form` refuse a folder that has `salvage.partial`, before any node is started. At first a salvage
made that only once it had read the old folders, so one that was killed sooner went unnoticed. It now makes it first.
A salvage that fails with an error leaves no such mark, even if it follows one that was killed.

**The tests** are `no_empty_cluster_is_formed_where_a_salvage_was_killed` and
`nor_if_it_was_still_reading_the_old_folders`.
