# The time of a close

**Clients and operators.** The leader begins each entry with the latest time that a majority's clocks have reached.

Links are to lapse by `closed_at`, so one machine whose clock is a year ahead must not be able to lapse them all. A
close is on the critical path, so it may not take another round.

| Option | Verdict, by argument |
|---|---|
| The leader's clock | The leader is a minority. |
| Every node logs its clock each second, and the state takes the median | At 1,000 nodes that is 1,000 requests a second, each sent to every node. |
| Ask a majority at each close | It adds a round trip to every close. |
| **Followers put their clocks in their replies to heartbeats** | Chosen. It adds 9 bytes to a reply and 13 to an entry, and no message. |

The time is in every entry, and not in the close, because a batch can close an epoch too: it may be the one that a vote
waits for. The old commands thereby stay as they were, and a log of format 15 simply has no times.

A reading is advanced by the leader's monotonic clock until the next comes. That clock is one machine's too, so it may
add at most half a second to a reading, and as much again to their result. A new leader logs no time until a majority
has answered its first heartbeat. An epoch that closes in that moment gets the last logged time, which errs on the safe
side.

A cluster with a timer refuses `at=TIME`. Its last close is a second old, so it has no history to replay, and one such
request would stop its timer.
