# A resumed node took an old answer that had waited at a relay

**Partly fixed.**

**How it showed,** in stories. A node with a [detour](bug-node-cut-off-from-the-leader-serves-nothing.md) asked the
leader for its commit, and was put back to a snapshot from before that. The relay still had the answer queued. The node
gave a new question the same number, took the old answer, and named an old epoch as the latest. In the other direction,
what the resumed node had queued for the relay replaced the stamp that the leader held, so that it was never exposed.

**The cause.** A detour ended with its connection, but only for new messages. Those that were already queued crossed the
next connection, and the far end's hello did not come before them as it does on a link of their own.

**The fix.** An envelope says whether it is on a detour. The relay and the far end each drop such a one unless a hello
between the same two nodes has come over the same connection.

**A corner of the grid is a relay too,** and no hellos pass through it, so a resumed node took an old answer there as
well. A question to the leader now also has 20 bits of its deadline in nanoseconds, which the answer must repeat. They
would match by chance once in a million times.

**The tests** are the three of a resumed node in the cluster's `detours.rs`, which all failed before.

**The cost.** An envelope is a byte longer. After a relay reconnects or restarts, what it is given is lost until the
next hello, for up to 0.2 s. A hello can wait in a queue too, and then shows only what its sender had heard when it made
it.

A run's tickets must stay below 2⁴⁴, which is over five years at 100,000 requests a second.

**Open.** An entry can wait at a corner too. A resumed node gives out the same serials again, and is exposed by an entry
of its own only if that differs from the request that now has its serial. So if a client repeats the very request that
the node has forgotten, the old entry answers it. That is wrong if another request has undone it since: a part was told
that it had left, and its later idle vote stood. No read is answered in this way, so the node still names no epoch as
the latest. To put a mark like a question's into each request is left to try, and would change the log's format.
`known_bug_a_resumed_node_takes_an_old_entry_for_a_request_that_it_repeats`
