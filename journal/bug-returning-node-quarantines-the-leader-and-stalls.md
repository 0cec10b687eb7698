# A returning node has the leader quarantined, and nothing cures it

**Partly fixed.** What is left takes a fork, and then restarts while the two histories meet.

**How it showed.** A disk went back and forgot its vote, so one term had two leaders and two histories. A node of the
first returned, and had the leader of the second give up its log. The two logs that were left refused each other for
ever.

**The cause** had three parts. Any contradiction within a term was blamed on its leader, though a majority had committed
that leader's entry. Nothing settled a dispute between two voters. And the only way to give up a log was to become a
lost disk, which with the old disk makes two of three.

**The fix.** A node can now [yield](../docs/durability.md#two-histories): it keeps a copy of its log in quarantine,
empties the log, and keeps its vote, with a floor that protects all that the histories share. The history that has
committed further stays. Voters that dispute each other exchange their commits to find out which that is. A hello also
names the leader that wrote its last entry, so a second leader of a term no longer takes the first one's entries for its
own forgotten work.

**The test** is `a_node_that_returns_with_another_history_…` in the ledger's `rivals.rs`, with either history the
longer, trimmed or not, and either node restored. 3,000 seeds passed once; it keeps 350.

**What it cost.** A new message, a field in the hello, and two keys in the log, so the wire format changed. A node whose
history has committed further than a working leader's waits until that leader has passed it.

**What we tried.** Yielding only to a leader that the node had voted for left 21 of 3,000 seeds with two lost disks. In
those the returning history had the later term, and only one of the other two nodes had been needed to elect it.

**A second reading** restarted nodes at random while the histories met, and found two more stalls in 6,000 runs. In 207,
the returning history had trimmed its log, and a node that was sent its snapshot became a lost disk, where entries would
have had it yield. It now yields to either. In 26, a node waited for ever for the record of its start, because it had
heard of a later one in the history that was then given up. The leader's word now replaces what others have reported,
and a node asks for it once a second until it has applied the record. The test is
`every_node_rejoins_though_nodes_restart_while_two_histories_meet`.

**What is left** loses nothing more, but can need a salvage. If the cluster is growing in the shorter history, its nodes
may hear of the longer one's commit just before that one is given up for having missed the change. They then elect no
log that lacks it, and pass it on to one another. Forgetting a commit whose only source has proved to be forked is left
to try. And in 3 of those 6,000 runs, a node that met another entry than its own under a later leader still became a
second lost disk. Having it yield too is left to try. The test is
`known_bug_restarts_while_two_histories_meet_can_leave_the_cluster_without_a_leader`.
