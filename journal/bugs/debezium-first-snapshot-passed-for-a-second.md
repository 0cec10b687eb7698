# A table's only snapshot passed for a second

**Fixed.**

**How it showed.** An independent test of the connector delayed the partition that had the row marked `first`. The
connector stopped at every start.

**Cause.** Any first row after other events was taken to begin a new snapshot.

**Fix.** Each snapshot may have one first row, whenever that comes.

**Cost.** None.

**Test.** `a_snapshots_first_row_may_come_late_but_only_once`.
