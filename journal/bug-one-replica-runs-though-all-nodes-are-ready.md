# Only one replica runs, though every node is ready

**Open.**

**How it showed,** on six real nodes with two replicas, in a check from outside. A node that had failed before was
paused, which stopped its replica. Nine seconds after it was ready again, a follower of the other replica was killed,
and announcements stalled for 1.2 s. Other such losses cost 0.1 s. No answer was wrong.

**The cause.** Flap damping keeps workers off a node that has failed several times, and a replica of three cannot run
without it. `/readyz` speaks only of a node's data. With two earlier pauses the story below is in time, and with three
it is not.

**The test** is `known_bug_a_follower_that_fails_soon_after_another_has_returned_stalls_both_replicas`.

**Not tried.** Damping could give way where a whole replica waits for the node, as it does for a majority. A node that
flaps would then cost a restore each time.
