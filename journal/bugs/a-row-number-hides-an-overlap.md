# A row number hides the overlap of two exports

**Fixed.**

**How it showed.** An independent test of `load` gave it two exports of 42,000 numbered payments, which shared 24,000.
If each also numbered its own rows, as pandas does, or had the day of its export, both were applied.

**Cause.** [Where most pairs repeat](load-applies-a-cumulative-export-again.md), rows are compared with all their
ignored columns. One column that differs between the files makes every row differ.

**Fix.** The burden of proof is turned round. A file that has most of a loaded one's rows, however often, is refused
unless ignored columns show other events. Each such column is sampled by itself, together with the row, so that equal
row numbers match only by chance. The two files need columns of the same names, no shared sample, and one column that
does more than count from 0 or 1, in any order.

**What the first version broke.** An independent test of it found three faults, each now with a test:

- A load that was killed among its records refused its own second run. A file of the same command now counts as loaded
  only once it has sent rows.
- Rows that only a date and a time tell apart together were no longer compared. All columns are also sampled at once.
- A day's payments were refused after a history six times as long, since the history's sample could not clear so few.
  Such a file is left to [the check of extracts](load-applies-a-small-extract-again.md).

**Within one command** such files were at first let through, since bare repeated pairs look just like the parts of a
partitioned table. No rule can tell the two apart, as the same bytes can be either. So both are now refused, and the
parts of such a table need `--new`.

**Cost.** Daily files of bare pairs that mostly repeat need `--allow-overlap`. The bookmark `load-each-` has a new form.
One that release ba899a21 wrote is still read, but rules no overlap out.

**Tests.** `test_exports_of_repeated_pairs_are_refused_unless_a_column_tells_them_apart`,
`test_columns_of_different_names_do_not_tell_two_exports_apart` and
`test_overlapping_exports_of_bare_pairs_are_refused_in_one_command_too`.
