# A false leap of the clocks was believed for having lasted

**Partly fixed.**

**How it showed.** An independent record of clients put every clock an hour ahead. After 15 s, final epochs lacked a
sighting that had half an hour left.

**Cause.** The leader knew from its monotonic clock that the time had leapt, and believed it anyway once it had lasted.

**Fix.** The cluster [keeps its own time](../keeping-the-clusters-own-time.md) until an operator confirms the leap.

**What failed.** An independent test of the fix made every clock an hour slow for 22 s. The nodes came to expect the
slow time, took the correction for a leap, and stayed an hour behind for good. Now a time from before the last close is
never the cluster's own, and such a leap is believed once it has lasted.

Another test then made the clocks 40 s slow for 50 s, so that they passed the last close. So each node also remembers
what it expected before a step back, and a leap to that is believed in the same way.

**What is left.** A leader that has restarted since such a step lacks that memory. The time then stays behind, with a
warning, until a close with `at=now`. A leap while every node is down, which
[has no fix](brief-clock-jump-made-sightings-lapse.md) without an outside witness.

**Tests.** `a_leap_of_most_clocks_is_never_believed_unasked_even_under_a_new_leader` and the rest of `own_time.rs`, and
`acceptance/test_clocks.py`. The tests that expect held closes now run in format 19, which still holds them.
