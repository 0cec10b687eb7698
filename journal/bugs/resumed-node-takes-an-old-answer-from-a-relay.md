# A resumed node took an old answer that had waited at a relay

**Fixed.**

**How it showed,** in stories. A node with a [detour](node-cut-off-from-the-leader-serves-nothing.md) asked the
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

**An entry can wait at a corner too.** A resumed node was exposed by an entry of its own only if that differed from the
request that now had its serial. So if a client repeated the very request that the node had forgotten, the old entry
answered it: a part was told that it had left, and its later idle vote stood. A request's serial now has the same kind
of mark, and an entry with another mark exposes the node. No entry is longer, but the log's format has changed. The
state ignores marks: in a first attempt it did not, and so applied a resumed node's request under a number that had been
used.

**The tests** are the four of a resumed node in the cluster's `detours.rs`, which all failed before.

**The cost.** An envelope is a byte longer. After a relay reconnects or restarts, what it is given is lost until the
next hello, for up to 0.2 s. A hello can wait in a queue too, and then shows only what its sender had heard when it made
it.

A run's tickets and requests must stay below 2⁴⁴, which is over five years at 100,000 requests a second.
