# Two loads that began together missed their overlap

**Fixed.**

**How it showed.** An independent test of `load` suspected it. A proxy then held one load's first write while another
loaded a sorted copy. Both succeeded, and every row counted twice.

**Cause.** Each compared its file with the recorded ones before either had recorded its own.

**Fix.** A load compares again after it has recorded its files, so at least one of the two finds the other. It then
takes back its records and marks, and sends nothing.

A test of the fix began two loads of one file and one of its copy together. In 6 of 300 tries, one twin gave way and
deleted the record that the other was using, so the copy passed too. Keeping a refused file's record would report it as
loaded. So a new record is now tentative. A load that passes its check confirms it, one that gives way withdraws it, and
either succeeds only if nobody has changed it since before the check. A tentative record excuses no run from checking.

**Cost.** One more reading of the bookmarks, and two reads and a write for each new file without keys.

**Tests.** `test_a_copy_is_refused_if_its_original_begins_to_load_at_the_same_moment`,
`test_a_load_that_gives_way_withdraws_no_file_that_its_twin_is_loading`.
