# A surviving node of an old cluster made a new one announce the old one's epochs

**Fixed.**

**How it showed.** A cluster was formed again from the same `cluster.toml`, and a frozen node of the old one came back.
The new one announced 30 of the old epochs, 22 of which it had never closed.

**The cause.** Only the ledger's messages said which cluster they were from. Announcements, heartbeats, look-ups and the
job's packets were believed from any open connection.

**The fix.** One rule, in the ledger's `membership/standing.rs`:
[a node believes](../membership.md#whom-a-node-believes) only the current members of its own cluster and
history. Every message carries credentials, inside a bundle too. Each of the job's packets names the run of its sender,
which the log records.

**The test.** `nothing_that_a_node_of_another_cluster_says_is_believed`, in the cluster's `strangers.rs`, plays all that
one cluster said to another. It fails without either half of the fix. The simulator's `--strangers` does the same
through every fault, has removed nodes lie, and catches a planted bug for each.

**The cost.** A new wire format. Each message outside the ledger is 42 bytes longer, and each of the job's packets 8,
with a frame's header of 15.

**What lost.** Deciding once for each connection. A peer's standing changes while a connection lasts, a relay's
connection says nothing of the sender, and packets would have been dropped until the verdict came. Judging each message
needs no state, so a sound peer never waits to be verified.
