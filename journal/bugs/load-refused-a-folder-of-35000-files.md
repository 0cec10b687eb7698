# `load` refused a folder of 35,000 files, and left their bookmarks

**Fixed.**

**How it showed.** An independent test of the clients loaded a file for each minute of 25 days. It filled all 100,000
bookmarks, and failed.

**Cause.** Every file was marked and recorded before the first was sent, and none of those could be forgotten.

**Fix.** All files are checked first, and then marked, recorded and sent 2,000 at a time. A group's marks go once the
next has its own. The command's own finished files may be forgotten. The same test now loads all 35,000, in 290 s with a
debug build on three busy cores.

**Tests.** `test_a_folder_of_many_files_is_marked_and_recorded_a_part_at_a_time`.
