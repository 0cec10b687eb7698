# A returning node has the leader quarantined, and nothing cures it

**Fixed.**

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
