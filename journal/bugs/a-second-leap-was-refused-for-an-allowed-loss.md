# `set-time-back` was refused for a loss that had been allowed

**Fixed.** No release had it.

**Found by** a review of [the fix before it](set-time-back-succeeded-without-the-sightings.md).

**How it showed.** A leap lost a sighting, and the operator gave `--allow-loss`. After a second leap, which lost
nothing, the command was refused for the same sighting.

**Cause.** Each worker kept the latest time that it had forgotten, and not in which leap.

**Fix.** It also keeps the epoch, and is asked only about those since the time was last set back.

**Test.** `test_the_time_is_not_set_back_unasked_once_a_link_has_outlasted_the_leap_and_lapsed[sighting]`.
