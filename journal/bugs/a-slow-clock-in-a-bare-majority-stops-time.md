# A slow clock in a bare majority stops the closing times

**Open.**

**How it showed.** An independent test of the core set one clock of three back, and killed another node. Closing times
stood still, so a lapsed sighting linked, and an alert named its account.

**Cause.** The leader logs the latest time that a majority's clocks have reached. With a bare majority, that is the
slowest clock. Two nodes of three are then faulty, and the leader cannot tell which of the two clocks is right.

**Not tried.** Holding closes while those clocks disagree would give no wrong answer, but would stop a cluster that has
no sightings too. Running on from the last agreed time would help only until the next election.

**Test.** `reproductions/open/one_slow_clock_and_one_crash_stop_sightings_lapsing.py`.
