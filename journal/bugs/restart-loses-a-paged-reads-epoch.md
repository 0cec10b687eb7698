# A restart loses a paged read's epoch

**Fixed.**

An independent record of clusters under faults got `410` for a second page, after a node had restarted.

**Cause.** Holds were only in memory, and were sent once.

**Fix.** The leader tells each node that starts or comes back, before it gives it workers. A node that lacks the
announcement of a held epoch sends the client to another.

That missed a restart of all nodes. An independent test of the core also got `410` from a node that had yet to hear from
the leader. So from format 17 holds are logged too, and keep their announcements.

**Tests.** `test_a_paged_read_keeps_its_epoch_when_a_node_restarts` and
`test_a_paged_read_keeps_its_epoch_when_all_nodes_restart`.

**Cost.** A restart or an election can prolong a hold by two minutes. Each held epoch costs a command every 20 s, and is
kept up to 15 s longer.

**The last fix.** A page did not wait for that command, so a read got `410` if every node died within a commit's time of
its first page. The first page that holds an epoch now waits for it, unless its node has no majority. That puts one
commit into that page, and none into other reads. The test is
`test_a_paged_read_keeps_its_epoch_when_all_nodes_die_just_after_its_first_page`.

That wait at first had no bound, and never asked again for a hold that had been refused for want of a leader. An
independent test got pages that never came, and 540 empty commits a second. The page now asks once itself, and waits for
one more commit. `a_page_whose_hold_was_refused_never_comes.py` shows it.
