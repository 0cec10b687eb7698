# Three tests passed by luck

**Partly fixed.** They failed once [each entry was followed by a record](bug-two-resumed-nodes-elect-a-false-entry.md),
which changed only which packets were sent. The faults were older.

**A follower that was far behind caught up at two entries a sync,** if its syncs took longer than a heartbeat. The
leader asked after its last message with one more entry, and that took the place of the next full message, time after
time. It now asks with an empty append. The test is
`a_follower_that_is_far_behind_is_sent_entries_only_as_fast_as_it_syncs_them`.

**The slack faded between the long gaps of a lossy link,** and the next one deposed the leader. It now fades only once
most followers' gaps are short again. Over 80 seeds of the links' losses,
`a_node_with_a_hung_disk_is_no_reason_to_replace_a_leader_over_a_poor_link` failed with 21 before either change, and
fails with 6 now. The cost is that, after congestion, a dead leader is replaced up to 4 s late for longer than it was.

**A link that had carried a dozen packets and lost none passed for sound,** and a busy one with the same loss was held
against it. As a yardstick, a link now counts as losing at least a quarter of a packet. So on a quiet cluster a link
must lose somewhat more to be blamed. That mends the run in which
`loss_that_all_links_share_costs_no_generation_and_no_election` failed, but not its rate: of 80 seeds, 5 failed before
either change and 6 do now.

**Two of the simulator's seeds were dealt afresh.** The planted bug `copy-votes` showed in 5 seeds of 2,000 and now
shows in 6 of 5,000, so its search begins at seed 4,000. And between these changes, seed 213 kept a lossy leader for 28
s, with 7 of 15 nodes failed, and missed its 30 s. That is like
[the late recovery on the grid](bug-lossy-minority-on-the-grid-recovers-late.md). It passes now, and so do 300 seeds of
`--lossy`, but we have not shown that its cause is gone.

**What is left.** With those other seeds, lossy links still cost an election or a generation, and nothing worse.
