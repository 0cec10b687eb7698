# False entries that were fetched left no leader

**Fixed.**

**How it showed,** in the ledger's simulated world. A leader of five committed with two nodes, which lost power before
they learned of that. It was put back with its memory, gave a false entry to a frozen follower, and died. The fifth node
met only that follower, and fetched its log. Two nodes then had each history, none knew of a commit, and no leader was
ever elected, though only two had failed. Nothing was lost. If the true side knows of its commit, there is no stall.

**The cause.** A tie is left to an operator, since either side may have committed. But a fetched entry is confirmed to
no leader, so the node that fetched it has no stake in it.

**The fix.** The disk records where a fetch began, until the node next hears a leader. The node counts the candidates
that have another entry in a place that it fetched, and share all that it had before. Neither they nor it
can have confirmed its entry, unless one is the author, which is not counted. Once they are a majority, the entry cannot
have committed, and the node yields. It goes on refusing any log that ends before what it had without the fetch.

**What that assumes:** that only the author has forgotten. If another has too, the node may give up a committed entry.
But if a client has heard of that, it is [final](two-resumed-nodes-elect-a-false-entry.md), and its keepers show its
commit. Before that rule, only candidates that took their entry from a leader could be counted, which
[left a stall](rival-entries-that-were-both-fetched-leave-no-leader.md).

**Under random faults.** We ran 1,200 stories of one resumed leader, with random partitions and restarts. Without the
rule 569 stalled and 13 lost the entry. With it none stalled, and 9 lost the entry, all among those 13. In each of them
the resumed leader had been started again.

**The tests,** in `peers_ahead.rs`: `false_entries_that_were_fetched_cost_neither_a_commit_nor_the_leader`,
`nor_do_they_if_the_node_that_fetched_them_has_restarted`, `nor_if_it_had_confirmed_an_entry_before_them`,
`true_entries_that_were_fetched_are_not_given_up_for_a_tie`,
`a_keeper_still_counts_against_a_false_entry_once_it_has_fetched_a_later_one` and
`nor_for_a_second_resumed_node_and_one_that_fetched_from_it`.

**The cost.** That node stops once, and keeps a copy of its log. The log's store has one more key, and the first answer
to a leader after a fetch waits for a sync. If one of the nodes with the true
entries is down as well, the tie may last until it returns.

**What lost.** Yielding after any tie of 10 s. That lost an acknowledged entry: a node that had fetched the *true*
entries gave them up while their other keepers were cut off, so it no longer exposed the restarted leader, and voted for
the false ones. So, until entries had to be final, did counting candidates that had only fetched theirs, in about half
of the runs with two resumed nodes of five. Refusing to fetch is no way out either: until the tie shows, the node sees
just what it sees of a sound peer that cannot win.
