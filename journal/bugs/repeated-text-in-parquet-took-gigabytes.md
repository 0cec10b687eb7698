# A long text that repeated in Parquet took `load` gigabytes

**Fixed.**

**How it showed.** An independent test of the clients found it. A file of 759 KiB took 2 GiB.

**Cause.** Each row got its own copy of a dictionary's text, 65,536 rows at a time.

**Fix.** Events' text is read as views, which share it. Free text that is not read is no longer decoded.

**Test.** `test_a_long_text_that_repeats_in_parquet_is_not_copied_for_each_row`.
