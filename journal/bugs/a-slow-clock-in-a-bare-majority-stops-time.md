# A slow clock in a bare majority stopped the closing times

**Partly fixed,** where anything shows that the clock is slow.

**How it showed.** An independent test of the core set one clock of three back, and killed another node. Closing times
stood still, so a lapsed sighting linked, and an alert named its account.

**Cause.** The leader logs the latest time that a majority's clocks have reached. With a bare majority, that is the
slowest clock.

**Fix.** Each node runs the log's time on by its monotonic clock. If the agreed time is over 10 s behind that, and no
majority's clocks show it, the leader logs it as doubted, in format 17. No epoch closes until a majority's clocks agree.
The doubt is in the state, so it outlasts elections and restarts, and `status` names it. An independent test of the fix
showed that the last close's time must count too, since the log's may be slow from before an upgrade.

**Not chosen.** To follow the other clock would keep the cluster going, but one late reply could then let a fast clock
make every sighting lapse for good. To hold closes whenever the clocks differ would also stop a cluster with one fast
clock, whose answers are right.

**Cost, and a second fix.** A slow clock and a lost node together stopped all closes, even without sightings. From
format 20 the cluster [keeps its own time](../keeping-the-clusters-own-time.md), which
`epochs_close_on_time_while_a_bare_majority_has_a_slow_clock` shows. Closes are still held if the slow node's machine
has just been [rebooted](a-leap-passed-for-an-outage.md) and its clock is not behind the log, since the other node's
clocks may have raced. That is
`known_bug_no_epoch_closes_if_a_node_that_the_majority_needs_returns_with_a_slightly_slow_clock`.

**What is left.** If all nodes are down for longer than the clock is slow, and only a bare majority comes back, nothing
tells its slow clock from a fast one on the other node.

**Tests.** `a_slow_clock_in_a_bare_majority_holds_closes_until_it_is_set_or_outvoted` and
`a_fast_clock_in_a_bare_majority_holds_nothing`.
