# `status` gets `503` while 4,096 requests wait for the log

**Fixed.**

A node [asks a majority](paused-leader-vouches-for-stale-status.md) before it gives its status, or names the latest
epoch. That takes no place in the log, but went through the same check as the requests that do. So a node whose queue
was full refused it, and said that it was catching up. It now skips that check. Such reads are still bounded, by the
node's connections and by their deadline.

The test is `a_node_with_no_room_for_more_proposals_can_still_vouch_for_what_it_knows`. It costs nothing.
