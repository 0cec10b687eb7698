# `load` applied a re-sorted, edited or respelled copy of a file again

**Fixed.**

**How it showed.** An independent follow-up of suspected losses found it. After a sorted copy, one with a new first row,
or one in which `+1` had become `1`, all 1,000 sums were 2, so removed links stayed. The manual only warned of it.

**The cause.** Only the text of the first 16 rows was compared.

**The fix.** Each file leaves a sketch: the 24 smallest hashes of its rows as the job gets them, with their counts. A
new file is refused if it shares over half of either sample, unless `--allow-overlap` is given. That option leaves the
file's id alone, so the command can still be repeated.

**Its cost.** A second bookmark and commit for each file, a hash of each row, and a listing of all records for each
load. Files whose rows truly recur need the option. A copy of a file that was loaded before there were sketches is still
applied again. [Small extracts](load-applies-a-small-extract-again.md) need another check.

**Not chosen.** Without counts, any two large files about the same few pairs would be alike. A new `--tag` as the way
out would apply the other files of a glob again.

**Tests.** `test_a_copy_that_is_sorted_edited_or_respelled_is_refused`,
`versions_of_a_file_are_alike_and_files_that_share_a_few_rows_are_not`.
