# Four steps of the clocks were misjudged

**Fixed.** Independent tests of [the rule for leaps](brief-clock-jump-made-sightings-lapse.md) found them.

From format 17, a reply to a heartbeat says what time the node expects, and whether its clock has lately fallen over 2 s
behind that. It is ten bytes longer.

**A step back kept lapsed sightings.** Two clocks of three went back 100 s for 8 s, and an epoch closed by them. Any
time that a majority shared passed for a correction. The leader now works the time out a second time, as if no clock had
been set back, and holds closes if that is later. So one racing monotonic clock holds nothing, except on a lone node. A
step is believed as a leap is, so a true correction of over 2 s holds closes for at least 15 s. A return to the time
before a leap holds none. Test: `a_brief_step_back_of_the_clocks_that_the_majority_needs_closes_no_epoch`.

At first the step was measured from the last close's time too. That never comes down, so `at=now` confirmed nothing.

**A restarted majority believed a leap,** though a third node had run throughout. Only the leader judged. One that has
just started now takes a follower's expected time, and waits a few heartbeats for one if the clocks are over 10 s beyond
its log. A witness that is not heard by then is no help. Test:
`one_node_that_ran_throughout_shows_up_the_clocks_of_a_majority_that_restarts`.

**`load --at now` confirmed a leap,** and so did any close that ended a replay. `at=now` had two meanings. It now
confirms only where it can mean nothing else. Test: `neither_a_loads_close_nor_the_end_of_a_replay_confirms_a_leap`.

**One stale clock after an outage stopped closes** for 86 s for each day of the outage. A bare majority had logged that
clock's time, so the right one passed for a leap. The log now says whether a majority shared a time, and after a restart
no leap is measured until one has. Test: `one_stale_clock_after_an_outage_does_not_make_the_right_time_a_leap`.
