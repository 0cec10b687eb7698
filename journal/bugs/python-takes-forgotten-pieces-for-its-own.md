# Python takes another table's forgotten pieces for its own

**Fixed.**

An independent test of the clients saw `send` return with 64,000 rows missing.

**Cause.** Every `410` of a resend counted as applied.

**Fix.** Each piece is followed by an empty witness that is named for the table's bytes.

**Test.** `test_forgotten_pieces_count_only_for_the_table_that_they_were_cut_from`.

**Cost.** Each piece takes one more commit.
