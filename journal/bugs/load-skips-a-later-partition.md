# `load` skipped a partition whose rows an earlier one had

**Fixed.**

**How it showed.** An independent test of the clients flagged an account in `day=1`, cleared it in `day=2`, and flagged
it in `day=3`. The third file counted as loaded already.

**Cause.** Ignored columns were compared, but ignored folders were not.

**Fix.** A file's record has a hash of its folders. The same names with other values refuse the file.

**Cost.** A loaded file that is moved to another partition must be left out.

**Test.** `test_a_partition_with_the_rows_of_an_earlier_one_is_not_skipped`.
