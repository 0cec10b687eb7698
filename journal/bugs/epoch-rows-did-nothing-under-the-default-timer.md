# `load --epoch-rows` did nothing under the default timer

**Fixed.**

**How it showed.** An independent test of [timed slices](default-load-makes-a-recovery-late.md) gave
`--epoch-rows 128000` under a timer of 1 s, and got epochs of over a million rows.

**Cause.** `load` left the close to the timer, but waited for it only if it was timing the slice.

**Fix.** Under a timer, every slice waits for its announcement.

**Test.** `under_the_default_timer_no_epoch_of_a_load_has_more_rows_than_were_asked_for`

**Cost.** Such a load sends at most one slice for each tick of the timer.
