# After an outage, a brief leap beside a fast clock is believed

**Open.**

**How it showed.** In an independent test of the fixes for clocks, two nodes of three returned from a full outage. One
was a day fast. The other's clock later leapt a day ahead for 4 s, and a sighting lapsed an hour early.

**Cause.** Until a majority has shared a time, no node knows what to expect. That keeps
[a stale clock that is set right](steps-of-the-clocks-that-were-misjudged.md) from passing for a leap. This leap looks
just the same: the slower of two clocks joins the faster.

**Not yet tried.** Holding closes for 15 s would catch a brief leap, and cost a stale clock only that long.

**Test.** `known_bug_a_brief_leap_is_believed_if_no_majority_has_shared_a_time_since_an_outage`
