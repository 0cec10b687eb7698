# `load` applied a small extract of a loaded file again

**Fixed.**

**How it showed.** The test of [sorted copies](load-applies-a-sorted-copy-again.md) loaded ten rows of a loaded file of
5,000, and their sums became 2.

**Cause.** No sample of 256 bytes can show that ten rows are among millions.

**Fix.** If a larger file's sample does not rule that out, `load` asks the rings job about up to 64 of the new rows. It
refuses the file if they would leave every pair as linked or unlinked as it is. At first one removal among them
cleared the file.

**Cost.** A few reads for a small file. One whose pairs are all known, though its rows are new, needs `--allow-overlap`.

**What that missed.** The job keeps sums, and cannot say whether a removal was applied to a pair that is still linked.
Other jobs, and tokens that may not read, give no answer at all. A filter of all loaded rows would take about a byte a
row, and all bookmarks hold 32 MB.

**The second fix.** A file that a sample cannot clear is refused until the user gives `--new`. So is any file after a
load that has no sample, or has been forgotten. That option leaves every other check on, which `--allow-overlap` does
not. Within one command, small files are checked first, so that their rows are looked for among all those of the large.
Each day's changes after a first large load now need the option.

**Tests.** `a_small_extract_of_a_loaded_file_is_refused`, `test_a_small_extract_with_a_removal_is_refused`,
`test_a_small_extract_is_refused_even_if_it_removes_a_pair_that_is_still_linked` and
`test_a_small_extract_is_refused_beside_its_whole_and_a_small_part_is_not`.
