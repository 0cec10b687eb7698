# A frozen node looks healthy, and then quick

**Fixed.**

An independent test of the console paused a node. Its page stayed green for 10 s, and it then timed 12 epochs at 0 ms.

**Cause.** The page waited for its timeout. The node heard of each close and its announcement together.

**Fix.** The page says after 2 s that it may be out of date. A node does not time an epoch that it learns of wholly
while it is not serving, in the metrics either.

**Test.** `test_a_frozen_node_does_not_look_healthy_until_its_request_times_out`,
`test_a_node_does_not_time_the_epochs_that_it_slept_through`.

**A failed try.** Leaving out only what came while the node was "catching up" missed most, since a node that wakes first
says that it has no majority.
