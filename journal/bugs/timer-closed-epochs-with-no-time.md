# A new cluster's timer could close epochs that had no time

**Fixed.** It was in no release.

**Cause.** A leader has no time of day until it has heard the clocks of a majority. Its timer did not wait for that.

**Fix.** A leader that has a clock skips the timer's closes until then. A close that a client asks for does not wait.

**Test.** `the_epoch_timer_waits_for_the_clocks_of_a_majority`

**A second cause.** Epoch 0 still had no time in one of four tries on five nodes with a timer of 100 ms. A new cluster's
state begins in format 15, which has no times, and the timer did not wait in that format. It now waits before the first
close too, as `a_new_clusters_first_epoch_has_a_time_however_quick_the_timer` checks.
