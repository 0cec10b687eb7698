# False entries that were fetched left no leader

**Partly fixed.**

**How it showed,** in the ledger's simulated world. A leader of five committed with two nodes, which lost power before
they learned of that. It was put back with its memory, gave a false entry to a frozen follower, and died. The fifth node
met only that follower, and fetched its log. Two nodes then had each history, none knew of a commit, and no leader was
ever elected, though only two had failed. Nothing was lost. If the true side knows of its commit, there is no stall.

**The cause.** A tie is left to an operator, since either side may have committed. But a fetched entry is confirmed to
no leader, so the node that fetched it has no stake in it.

**The fix.** A node yields after 10 s of a tie if all of its log beyond its commit was fetched, and it has heard no
leader since. The test is `false_entries_that_were_fetched_cost_neither_a_commit_nor_the_leader`, in `peers_ahead.rs`.

**The cost.** That node stops once, and keeps a copy of its log, even if it had fetched the true history.

**What is left.** It does not yield if it has restarted since the fetch, or had uncommitted entries before it:
`known_bug_a_node_that_fetched_false_entries_and_restarted_can_leave_no_leader`. To try: keep on the disk where the
fetch began, and cut the log back to there instead of yielding. 

**What lost.** Yielding at once, which stopped a sound node that had fetched the true entries, and was about to elect a
leader with them. Refusing to fetch is no way out: until the tie shows, the node sees just what it sees of a sound peer
that cannot win.
