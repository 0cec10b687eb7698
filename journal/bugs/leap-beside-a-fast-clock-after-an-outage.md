# After an outage, a brief leap beside a fast clock was believed

**Fixed.** Such a step holds closes for 15 s.

**How it showed.** In an independent test of the fixes for clocks, two nodes of three returned from a full outage. One
was a day fast. The other's clock later leapt a day ahead for 4 s, and a sighting lapsed an hour early.

**Cause.** Until a majority has shared a time, no node knows what to expect. That keeps
[a stale clock that is set right](steps-of-the-clocks-that-were-misjudged.md) from passing for a leap. This leap looks
just the same: the slower of two clocks joins the faster.

**Fix.** A node that has seen the log take any time in this run doubts a leap from it. If no majority had shared that
time, the doubt lasts 15 s whatever the leap's length. That catches a brief leap, and costs a stale clock only that
long.

**Test.** `a_brief_leap_is_doubted_though_no_majority_has_shared_a_time_since_an_outage`
