# Two loads that began together missed their overlap

**Fixed.**

**How it showed.** An independent test of `load` suspected it. A proxy then held one load's first write while another
loaded a sorted copy. Both succeeded, and every row counted twice.

**Cause.** Each compared its file with the recorded ones before either had recorded its own.

**Fix.** A load compares again after it has recorded its files, so at least one of the two finds the other. It then
takes back its records and marks, and sends nothing. If it is killed just before that, running it again takes the
record for a load that has begun.

**Cost.** One more reading of the bookmarks.

**Test.** `test_a_copy_is_refused_if_its_original_begins_to_load_at_the_same_moment`.
