# With text ids, a second CSV header was loaded as a link

**Fixed.**

**How it showed.** An independent test of a fraud team's daily work found it. Two exports that were joined with `cat`
had their columns in different orders, and put 49 strangers in a fraudster's ring.

**The cause.** Only the job judged a row, and any text is an id.

**The fix.** A row that has every wanted name, or begins with a byte order mark, refuses the file. Under a single
column, so do a line of spaces and psql's count of rows.

**Its cost.** Such a row can be loaded only from Parquet or Arrow.

**Not chosen.** A batch with only the wanted columns is not checked. Programs send those, and one odd pair of ids must
not stop a connector.

**Tests.** `test_a_line_that_is_no_row_does_not_become_text_ids`, `a_batch_of_joined_files_is_refused`.
