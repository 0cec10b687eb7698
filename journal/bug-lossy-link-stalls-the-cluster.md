# One link that is lossy, or keeps resetting, stalls the cluster

**Open.** No fix has been tried.

**How it shows.** The link between two followers loses 15% of its packets, or resets each connection after 100 kB.
Epochs fall over a minute behind, and input is refused. A link that is cut outright is got round in about 4 s.

**The cause,** from reading. A member names a peer only after seven unanswered pings in a row, and any answer clears
that count (`cluster/src/health/links.rs`). Pings get through such a link, and records do not: TCP backs off, or a
packet that is longer than a connection's life is sent again whole for ever.

**The tests** are [`lossy_link_stalls_the_cluster.py`](../reproductions/open/lossy_link_stalls_the_cluster.py) and
[`link_that_keeps_resetting_stalls_the_cluster.py`](../reproductions/open/link_that_keeps_resetting_stalls_the_cluster.py).

**The fix to try.** While an epoch is stalled, judge a link by the age of its oldest undelivered payload, against that
on the node's other links, and report it as a cut one is reported. A link that is merely slow, or that carries one very
long message, must not be accused while its bytes advance.
