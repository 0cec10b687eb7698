# One failure brought both of a subscriber's streams to the same node

**Fixed.**

**How it showed.** `scripts/outages.py` froze one node of three that did not lead. The cluster announced on time, but the
benchmark heard of an epoch 2.05 s late. That was never the first fault of a run.

**The cause.** The Rust client listens to two nodes, and leaves one that is silent for 3 s. After an earlier fault, one
stream had moved to the other's node, and stayed there. On 6 or 12 nodes that are dealt to three zones in turn, the two
also began in the same zone.

**The fix.** Each stream has a home, and tries it again after 2 s elsewhere. The homes are no multiple of three apart.
The test is `a_subscriber_does_not_stay_with_both_streams_on_one_node`.
