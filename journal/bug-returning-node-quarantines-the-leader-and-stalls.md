# A returning node has the leader quarantined, and nothing cures it

**Partly fixed.** What is left takes a fork, and a growth that is under way when the two histories meet.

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

**A third reading** ran 30,000 such seeds, and mended three more stalls. Each has a test in `rivals.rs`.

- **A commit outlived its history,** in 44 of 1,000 runs in which the shorter history was growing. Nodes heard of the
  longer one's commit just before that one was given up for having missed the change, and then elected no log. Word of a
  commit now names how far its first teller had applied the log. It is dropped once that point is seen to have missed a
  change, as is a commit that the node has yielded to. This is safe because two points of one history never pass that
  test. So nothing is dropped unless two histories have committed, and then only word from the one that is quarantined
  anyway. A point after the change takes its place, which lies beyond all that the two share. The `committed` of
  `cluster.toml` is never dropped. It costs 24 bytes in a hello and in a probe's reply.
- **A leader that was killed as it yielded became a second lost disk,** in 5 of 7,000. It had forgotten that its term
  had another leader, and so took itself for a machine that had gone back. That is now on its disk, under a new key. We
  first had a node yield to any later leader, which cured none of the five, and undid that.
- **A leader never recorded its own start,** in 1 of 30,000. It had heard of a later one in the other history, and only
  another leader's word could replace that. Its own state now does.

**What is left** loses nothing more, but needs a salvage, and says so. It came in 11 of 10,000 runs with a growth. The
disk that went back is exposed before it has applied the change, or stops as it leads, and the returning node is
quarantined for having missed the change. That is two of the three old voters. The test is
`known_bug_an_old_disk_and_a_node_that_missed_a_growth_can_be_two_lost_disks_of_three`.

**What we tried.** We had the returning node yield to the change, and keep its vote. That cured the stall in 1,500 runs.
But the cluster then went on without an acknowledged batch in the second story below, so we undid it.

**Why no rule can do better.** Both stories begin with the same three disks, A, B and C.

1. A and B commit. A goes back, and commits a growth with C. A's disk is then lost. This is the stall.
2. A and C commit that growth. With C and the new nodes away, A and B commit a batch behind it. Both go back to the
   beginning, and commit as in the first story. A's disk is then lost.

B and C end with the same disks in both, and a lost disk's word proves nothing, since it may lack anything. So whatever
serves after the first story serves after the second. There a majority of the disks is lost, and the cluster has seen
as much, so it has promised to refuse: the batch is on no disk, and its epoch may have been announced. This assumes
disks that go back without a trace, as the fork itself does. The second story is the test
`a_node_that_missed_a_growth_does_not_vote_away_what_it_confirmed_before_it_went_back`.
