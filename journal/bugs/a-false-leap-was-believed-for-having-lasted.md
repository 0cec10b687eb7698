# A false leap of the clocks was believed for having lasted

**Partly fixed.**

**How it showed.** An independent record of clients put every clock an hour ahead. After 15 s, final epochs lacked a
sighting that had half an hour left.

**Cause.** The leader knew from its monotonic clock that the time had leapt, and believed it anyway once it had lasted.

**Fix.** The cluster [keeps its own time](../keeping-the-clusters-own-time.md) until an operator confirms the leap.

**What is left.** A leap while every node is down, which [has no fix](brief-clock-jump-made-sightings-lapse.md) without
an outside witness.

**Tests.** `a_leap_of_most_clocks_is_never_believed_unasked_even_under_a_new_leader` and the rest of `own_time.rs`, and
`acceptance/test_clocks.py`. The tests that expect held closes now run in format 19, which still holds them.
