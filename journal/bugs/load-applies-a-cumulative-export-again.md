# `load` applied a cumulative export of repeated pairs again

**Fixed,** for a file that holds all of another.

**How it showed.** An independent test of the clients loaded 5,000 payments among 500 pairs, and then an export with
those and 2,500 more, newest first. The sums counted 12,500.

**The cause.** A row was shared only if its counts were within a tenth, so that two days of busy pairs would differ.

**The fix.** Files are also alike if one has every sampled row of the other at least as often.

**Its cost.** A day that is busier than another in every sampled pair needs `--allow-overlap`.

**Not fixed.** Two periods that partly overlap, among pairs that repeat, give the same kind of counts as two that do
not. Only an ignored column, such as a payment's number, could tell them apart, and the sample holds none.

**Tests.** `a_longer_export_of_busy_pairs_is_alike_and_another_days_is_not`.
