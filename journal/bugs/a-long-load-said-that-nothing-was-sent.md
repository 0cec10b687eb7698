# A load that was refused after 2,000 files said that nothing was sent

**Fixed.**

**How it showed.** A review of `load`, which checks `--at` and its rivals again before each 2,000 files.

**Cause.** Those checks had the words of the first group's.

**Fix.** They say how many files are saved, and that the load is unfinished.

**Test.** `test_a_folder_of_many_files_is_marked_and_recorded_a_part_at_a_time`.
