# A false leap of the clocks lapsed sightings for good

**Fixed.** The job keeps what a leap has lapsed, and `set-time-back` brings it back.

**Cause.** A lasting leap, or one while every node is down, cannot be told from a true pause. Once it was believed, the
sightings were deleted, and the time of a close could never decrease. Only a restore undid that.

**Fix.** See [the design](../setting-the-time-back.md). The leap is still believed, since nothing else is possible.

A keyed row with an `until` lost its pair in the same way, and is kept by the same rule.

**Tests.** `acceptance/test_setting_time_back.py`, `what_a_leap_has_lapsed_comes_back_when_the_time_is_set_back` and
`a_false_leap_skips_only_times_that_have_not_come_and_the_time_can_be_set_back`.
