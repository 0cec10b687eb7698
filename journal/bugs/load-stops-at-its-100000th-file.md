# `load` stopped for good at its 100,000th file, and left every epoch marked `loading`

**Fixed.**

**How it showed.** An independent test of aged clusters found it. The load that reached the limit of bookmarks set its
mark and then failed.

**The cause.** Records were never deleted.

**The fix.** Beyond 90,000 bookmarks, or when the cluster refuses one, a load deletes those of the oldest finished
files, and last those of the largest. If there is still no room, it clears the marks that it has set.

**Its cost.** An edited copy of a forgotten file cannot be noticed, so later files need `--new`. Batch ids still keep
the file itself from being applied twice. So each file still takes up to eight producers' names for good, and beyond a
million those are rationed.

**Tests.** `test_a_cluster_that_is_full_of_bookmarks_forgets_old_files_or_is_left_unmarked`.
