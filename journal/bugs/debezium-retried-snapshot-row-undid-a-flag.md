# A snapshot's row that was sent twice undid a flag

**Fixed.**

**How it showed.** An independent test paused the broker during an incremental snapshot of `flags`. The producer sent
one batch twice, with a snapshot's row and a later update of it. The flag ended with the snapshot's value.

**Cause.** A snapshot of an input with keys passed for harmless, so the row's copy was applied. The update's was not.

**Fix.** Such a row is left out if it was seen before with the very same time of reading. A new reading is still
applied.

**Cost.** One look-up for each such row.

**Test.** `a_snapshots_row_sets_its_key_each_time_it_is_read_but_not_each_time_it_is_sent`.
