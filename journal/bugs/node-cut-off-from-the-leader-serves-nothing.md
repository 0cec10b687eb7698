# A node that was cut off from the leader alone served nothing

**Partly fixed.** A node that reaches the leader only through two others, or over a lossy link, still answers `503`.

**How it showed,** on real processes, in a check from outside. All three nodes restarted with the link between nodes 1
and 2 cut. Node 2 was elected with node 0's vote. Node 1, which reached node 0 and so a majority, answered `503` to
every request for 31 s. It served 0.1 s after the link was mended. The check had meant node 2 to be the failed one.

**The cause.** A node took the log, its commit index and the record of its start only from the leader, and only over
their own link. Its pre-votes were refused, rightly, so nothing changed. A node that had lost its link to a member was
in much the same case: it gave its status, but no look-up could gather every worker's answer.

**The fix.** Such a node makes a [detour](../../crates/cluster/src/overlay/detours.rs) through a third, using the router
that large clusters already have.
[crates/cluster/README.md](../../crates/cluster/README.md#a-node-that-is-cut-off-from-some-others) has the rules. Raft
and the read index are unchanged, so a status still takes a word from a majority. Each message keeps its sender's
credentials. A detour begins with the hellos of a connection, since a resumed machine could otherwise reach a peer that
would have exposed it.

**Members were left out at first,** on the grounds that one which is cut off from another soon loses its workers. But
only a stalled epoch finds a broken link. On an idle cluster, with epochs that had no use for the link, or between two
replicas, both ends stayed members, and their look-ups failed for as long as the cut lasted. Random cuts showed that in
13 of 50 stories. A node now also seeks any member that it has had to ask twice about an announced epoch, so the first
such look-up takes about 4 s.

**The tests** are the cluster's stories in `detours.rs`, which all failed before, and the ledger's
`a_hello_that_comes_through_another_node_exposes_a_follower_too`. On real processes,
`node_cut_off_from_the_leader_serves_nothing.py` failed before, and now serves 9 s after the cut, and 9 s after a
restart.

**The cost.** There is a new kind of message between nodes. A node that hears no leader for 5 s sends five more small
messages a second, and so does one for each member that keeps its look-ups waiting. The node in the middle carries the
entries and fragments between the leader and the other end, and copies any snapshot or long answer that passes. An asker
cannot see such an answer coming, so one that takes over 5 s to arrive fails. Two nodes that no single third one joins
by sound links [still cannot talk](node-with-no-sound-detour-serves-nothing.md).

**What lost.** At first a node with a detour to the leader counted as present, and lossy nodes then cost needless
generations. On paper, the leader could hand over to a node that reaches all. But there may be none, each handover
pauses announcements, and look-ups would still need the broken link.
