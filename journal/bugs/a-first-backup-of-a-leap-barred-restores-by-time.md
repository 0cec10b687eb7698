# A first backup that was made in a leap barred every restore by time

**Fixed.** Release 0.6 had it.

**Found by** an independent test of the operator's tools.

**How it showed.** An operator made a store's first backup during a false leap, and then set the time back. `form --at`
refused every later time, as before the oldest epoch.

**Cause.** It took the first backup in the log for the oldest.

**Fix.** It takes the one whose epoch closed first.

**Test.** `test_a_restore_by_time_passes_over_a_first_backup_of_a_leap`.
