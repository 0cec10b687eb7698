# `load` read only the first of several joined Arrow or Parquet files

**Fixed.**

**How it showed.** An independent test of the clients found it. It reported "all 1,000 rows" of 3,000.

**The cause.** Nothing looked beyond a stream's end mark, and the last file's footer was applied to the first file's
bytes.

**The fix.** Bytes after a stream's end refuse it. If a footer leaves bytes unaccounted for, so many are searched for
the seam between two files.

**Not chosen.** Refusing any gap before the footer would refuse sound files, which keep indexes and filters there.

**Tests.** `test_joined_tables_are_refused`, `test_text_that_looks_like_a_seam_is_no_seam`.
