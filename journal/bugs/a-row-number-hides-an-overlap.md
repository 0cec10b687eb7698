# A row number hides the overlap of two exports

**Fixed,** but for bare pairs within one command.

**How it showed.** An independent test of `load` gave it two exports of 42,000 numbered payments, which shared 24,000.
If each also numbered its own rows, as pandas does, or had the day of its export, both were applied.

**Cause.** [Where most pairs repeat](load-applies-a-cumulative-export-again.md), rows are compared with all their
ignored columns. One column that differs between the files makes every row differ.

**Fix.** The burden of proof is turned round. A file that has most of a loaded one's rows, however often, is refused
unless ignored columns show other events. Each such column is sampled by itself, together with the row, so that equal
row numbers match only by chance. The two files need columns of the same names, no shared sample, and one column that
does more than count from 0 or 1, in any order.

**What is left.** Within one command, bare repeated pairs look just like the parts of a partitioned table. Refusing
those was tried, and refused the two independent files of the test of killed loads. No rule can tell the two cases
apart, since the same bytes can be either.

**Cost.** Daily files of bare pairs that mostly repeat need `--allow-overlap`. So may a file with payments' numbers that
is under a fifth as long as a loaded one of the same pairs. The bookmark `load-each-` has a new form. One that release
ba899a21 wrote is still read, but rules no overlap out.

**Tests.** `test_exports_of_repeated_pairs_are_refused_unless_a_column_tells_them_apart`,
`test_columns_of_different_names_do_not_tell_two_exports_apart` and
`test_known_bug_overlapping_exports_of_bare_pairs_are_both_applied_by_one_command`.
