# A close after an outage got the time from before it

**Fixed.**

**How it showed.** An independent test of the rings' answers paused a majority for 13 s. About one manual close in ten
then had a time 13 s early, so a lapsed sighting caused a final alert.

**Cause.** Only the timer waited for a new leader to learn the time. A client's close was logged at once, and took the
last time in the log. A resumed leader also used readings of any age.

**Fix.** A leader logs no command while it has no time. If the agreed time falls a second behind its own clock, it drops
its readings and asks again. We rejected an age limit on readings, since replies that were queued during a pause arrive
looking new. The cost is one round of heartbeats after an election.

**Test.** `a_close_after_an_outage_has_a_time_from_after_it`.
