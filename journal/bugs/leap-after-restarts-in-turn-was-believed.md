# A leap of the clocks was believed after restarts in turn

**Fixed.** An independent test of [the fix for a stale clock](steps-of-the-clocks-that-were-misjudged.md) found that it
had caused this.

One node of three was down, and another was a day fast. The two that ran were restarted in turn. The third then booted a
day fast for 4 s, and an epoch closed a day ahead.

**Cause.** A restarted node measures no leap while the log says that the time is unshared. The leader said that whenever
the clocks differed, even if it had checked the time against what it expected.

**Fix.** Only a leader that does not know what time to expect says so.

**Cost.** None is known.

**Test.** `a_leap_is_doubted_after_restarts_in_turn_beside_one_fast_clock`.
