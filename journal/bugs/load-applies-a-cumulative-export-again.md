# `load` applied a cumulative export of repeated pairs again

**Fixed,** for a file that holds all of a loaded one, or has a column that tells its rows apart.

**How it showed.** An independent test of the clients loaded 5,000 payments among 500 pairs, and then an export with
those and 2,500 more, newest first. The sums counted 12,500.

**The cause.** A row was shared only if its counts were within a tenth, so that two days of busy pairs would differ.

**The fix.** A new file is also refused if it has every sampled row of a loaded one at least as often.

**A failed try.** That rule in both directions, and within one command, refused two independent files of 1,300,000 and
200,000 changes among the same few pairs, in the test of killed loads.

**Its cost.** A day that is busier than an earlier one in every sampled pair needs `--allow-overlap`.

**Periods that partly overlap.** Among pairs that repeat, these give the same kind of counts as two that do not. Only an
ignored column, such as a payment's number, tells them apart, and without one nothing can. So if most rows repeat, the
file is read again for a sample with its ignored columns. If that has no repeats, four shared rows refuse the file. This
doubles the time to check such a file, and takes a third bookmark.

**Tests.** `test_exports_of_repeated_pairs_that_share_payments_are_refused`,
`a_longer_export_of_busy_pairs_holds_the_first_and_another_days_does_not` and
`test_a_cumulative_export_of_repeated_pairs_is_refused`.
