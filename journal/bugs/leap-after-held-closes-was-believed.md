# A leap of the clocks was believed at once if closes were being held

**Fixed.** An independent test of [the fixes to clocks](steps-of-the-clocks-that-were-misjudged.md) found it.

One node of three was down, and another was 100 s slow, so closes were held. Both then showed the next day for 5 s. An
epoch closed a day ahead, and live sightings lapsed.

**Cause.** Any time that a majority shared ended the doubt about a slow clock, with no test for a leap. The ledger also
counted how long the time had been in doubt for any reason, and took that for the age of a leap.

**Fix.** Every shared time is tested for a leap, and each kind of doubt has its own start. That alone would hold closes
after a real outage in which one clock is unset, since a logged doubt passed for the present time. So `DoubtedClock` now
says, as `UnsharedClock` does, whether the leader has only an old log to go by.

**Cost.** That command of format 17 is one byte longer. A log with a doubt from an earlier, unreleased build of format
17 cannot be read.

**Test.** `a_leap_must_last_however_long_a_slow_clock_has_held_closes`.
`one_clock_from_before_the_log_does_not_make_an_outage_a_leap` guards the outage.
