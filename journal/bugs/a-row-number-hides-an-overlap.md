# A row number hides the overlap of two exports

**Open.**

**How it showed.** An independent test of `load` gave it two exports of 42,000 numbered payments, which shared 24,000.
If each also numbered its own rows, as pandas does, or had the day of its export, both were applied.

**Cause.** [Where most pairs repeat](load-applies-a-cumulative-export-again.md), rows are compared with all their
ignored columns. One column that differs between the files makes every row differ.

**Not yet tried.** A sample for each ignored column would find the payment's number. But two files that share no payment
do share their row numbers, so it must also tell those from a payment's.

**Test.** `test_known_bug_overlapping_exports_that_number_their_own_rows_are_both_applied`
