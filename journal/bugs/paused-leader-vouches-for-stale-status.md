# A paused and replaced leader vouches for a stale status

**Fixed.**

It woke, read its followers' old replies, and for 5 s said that it was serving and ready, with old epochs. A machine
that was resumed from a snapshot did likewise. Any rule that goes by when a message was *read* has this hole.

A node now says which epoch is the latest only after contact that began after the request came. That is Raft's read
index (`ledger/src/raft/reads.rs`): the leader probes a majority and names its commit, and the node waits to apply that.
Status does so, and so do look-ups and streams that name no epoch. A node that notices a pause of its own also stops
serving, and being ready, until one such read has succeeded.

The story is `a_node_that_has_been_paused_vouches_for_nothing_until_it_has_heard_from_a_majority`. The simulator has a
client that asks any node for the latest epoch and holds it to all that was announced before, which catches the planted
bug `stale-reads`.

It costs those requests two round trips, and four new messages. Requests share probes, which are at least 0.1 ms apart
for each node of the cluster. We weighed committing an empty request, which needs no new message, but then every status
would wait for a sync on a majority, and a reader could fill the log.
