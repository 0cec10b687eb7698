# One link that was lossy, or kept resetting, stalled the cluster

**Fixed.**

**How it showed.** The link between two followers lost 15% of its packets, or reset each connection after 100 kB. Epochs
fell over a minute behind, and input was refused. A link that is cut outright is got round in about 4 s.

**The cause.** A member named a peer only after seven unanswered pings in a row. Pings get through such a link, and
records do not: TCP backs off, or a packet that is longer than a connection's life is sent again whole for ever.

**The fix.** Each node counts the packets that each link loses, as the kernel tells them, and the connections that
break (`cluster/src/health/losses.rs`). A link whose losses keep holding it up, and are far above the usual, is treated
as a broken one. [The lossy minority](lossy-minority-stalls-every-epoch.md) has the leader's part. The longest wait
is now 3 s for the lossy link, and 2 s for the resetting one.

We had meant to judge a link by the age of its undelivered payloads. But a producer's node, a slow link and a starved
processor are all late too, and none of them loses packets. A packet that was sent again needlessly is not counted.

A link that resets looks well once it has no records to carry, so it is sent ballast until it has carried that for 6 s.
Without it, the node would be given workers again, and stall the cluster again, for ever.

**The tests** are `a_link_that_is_lossy_or_keeps_breaking_is_got_round_until_it_is_mended`, in the cluster's stories,
and
[`link_that_keeps_resetting_stalls_the_cluster.py`](../../reproductions/fixed/link_that_keeps_resetting_stalls_the_cluster.py).

**The cost.** A heartbeat has two more fields, and there are two more messages. Each connection costs five system calls
a second. A cluster that loses nothing sends no probe; one that does sends up to 1 MB of ballast a second from a node.

**What it cannot see.** Losses beyond a proxy that ends the connection, and any losses but on Linux. A link that fails
only under more than the ballast, about 700 kB, is tried again after 40 s, and then every five minutes.
