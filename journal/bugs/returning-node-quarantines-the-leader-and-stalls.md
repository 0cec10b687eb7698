# A returning node has the leader quarantined, and nothing cures it

**Partly fixed.** What is left takes a fork, a growth that is under way when the two histories meet, and one more fault.

**How it showed.** A disk went back and forgot its vote, so one term had two leaders and two histories. A node of the
first returned, and had the leader of the second give up its log. The two logs that were left refused each other for
ever.

**The cause** had three parts. Any contradiction within a term was blamed on its leader, though a majority had committed
that leader's entry. Nothing settled a dispute between two voters. And the only way to give up a log was to become a
lost disk, which with the old disk makes two of three.

**The fix.** A node can now [yield](../old-disks.md#two-histories-the-rules-in-full): it keeps a copy of its log in
quarantine, empties the log, and keeps its vote, with a floor that protects all that the histories share. The history
that has committed further stays. Voters that dispute each other exchange their commits to find out which that is. A
hello also names the leader that wrote its last entry, so a second leader of a term no longer takes the first one's
entries for its own forgotten work.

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

**A growth left two lost disks of three** in 25 of 11,600 runs with one: the returning node was quarantined for having
missed the change, and had first exposed the disk that went back. There were two ways to that.

- **The returning node seemed only to lag.** It was compared with the latest step of the change, and its history had
  passed the first step but not that one. So it was believed by a node that had applied them all, and quarantined by one
  that had applied fewer. The state now keeps the place of every step, and a sender is compared with the first that it
  lacks. That alone left 3 of the 10,000 runs in the test.
- **The old disk had yet to apply the change,** as after a restart. But a change is final only once a majority has its
  commit on disk, so that node does know of it. It now
  [waits, cut off, for up to 5 s](../../crates/ledger/src/contested_change.rs), to hear whether any peer has applied it.
  Merely ignoring the other history would have let it make the change final, and so give up batches that could still be
  kept.

Neither rule does anything unless two histories have committed. None of the same 11,600 runs now stalls. The tests are
`an_old_disk_and_a_node_that_missed_a_growth_are_not_two_lost_disks_of_three` and the two after it.

The stored state, and so a snapshot that is sent, has another format, and grows by 16 bytes with each step. A node that
is behind its peer at a request for a change that will be refused, or is a repeat, copies its state once to find that
out. And a node that has missed only the early steps of a change is now quarantined, where it might have yielded.

**What is left** loses nothing more, but needs a salvage, and says so. The disk that went back is lost outright, or is
exposed because no node that has applied the change reaches it in those 5 s. With the returning node, that is two of the
three old voters. A longer wait would only move that line: if no node has applied the change, the wait must end. The
test is `known_bug_a_lost_disk_and_a_node_that_missed_a_growth_are_two_lost_disks_of_three`.

**What we tried.** We had the returning node yield to the change, and keep its vote. That cured the stall in 1,500 runs.
But the cluster then went on without an acknowledged batch in the second story below, so we undid it.

**Why no rule can do better, once that disk is lost.** Both stories begin with the same three disks, A, B and C.

1. A and B commit. A goes back, and commits a growth with C. A's disk is then lost. This is the stall.
2. A and C commit that growth. With C and the new nodes away, A and B commit a batch behind it. Both go back to the
   beginning, and commit as in the first story. A's disk is then lost.

B and C end with the same disks in both, and a lost disk's word proves nothing, since it may lack anything. So whatever
serves after the first story serves after the second. There a majority of the disks is lost, and the cluster has seen
as much, so it has promised to refuse: the batch is on no disk, and its epoch may have been announced. This assumes
disks that go back without a trace, as the fork itself does. The second story is the test
`a_node_that_missed_a_growth_does_not_vote_away_what_it_confirmed_before_it_went_back`.
