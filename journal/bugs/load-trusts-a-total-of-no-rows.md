# `load` read no rows from a Parquet file whose footer had a total of 0

**Fixed.**

**How it showed.** An independent test of a fraud team's daily work found it. It succeeded with 0 of 50 links.

**The cause.** The library reads no more rows at a time than the total, and nothing counted them.

**The fix.** The total, the row groups' counts and the rows that were read must all agree.

**Its cost.** Such a file must be written again.

**Tests.** `test_a_parquet_footer_that_miscounts_its_rows_is_refused`.
