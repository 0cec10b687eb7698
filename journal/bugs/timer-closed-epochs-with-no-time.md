# A new cluster's timer could close epochs that had no time

**Partly fixed.** It was in no release.

**Cause.** A leader has no time of day until it has heard the clocks of a majority. Its timer did not wait for that.

**Fix.** A leader that has a clock skips the timer's closes until then. A close that a client asks for does not wait.

**Test.** `the_epoch_timer_waits_for_the_clocks_of_a_majority`

**Left.** On five nodes with a timer of 100 ms, epoch 0 still had no time in one of four tries. The likely cause is that
a new cluster's state begins in format 15, which has no times, and the timer does not wait in that format.
