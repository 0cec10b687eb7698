# `status` is silent about a node with a full disk

**Fixed.**

**Found by** an independent test that followed the manual.

**How it showed.** One node of three stored no batch and was unready. `status` printed what it prints for a sound
cluster.

**Cause.** It asked one node, which knows only its own readiness, and no node said that its disk was full.

**Fix.** Each node warns of its own disk, and the command asks every node that is up, for at most 3 s. The leader knows
all this already, but to pass it on would need a new message. So `status --json` and the console still show one node's
view.

**Test.** `a_node_sees_that_its_quota_is_used_up_and_the_status_of_another_says_so` and
`a_disk_is_warned_of_before_it_stops_input`.
