# A true and a false entry that were both fetched left no leader

**Fixed.**

**How it showed,** in the ledger's simulated world only. A leader of five gave an entry to one follower, was put back
with its memory, gave a false entry to a frozen follower, and died. A partition then left each of those followers with
one other node, which fetched its entry. Once all four reached each other, they elected nobody, in 20 runs of 20, even
with the fifth back on an empty disk. Nothing was lost, and neither entry had committed.

**The cause.** A node [gave up a fetched entry](fetched-false-entries-leave-no-leader.md) only for candidates that
took theirs from a leader. Here each of the two that fetched could count itself and one other, which is no majority.

**The fix** is to count every candidate with a rival entry, however it came by that. So a request for a vote no longer
says what was fetched. In 1,200 stories of an entry that never committed and a false one, with random partitions and
restarts, 330 stalled before and none does now.

**Why that is safe now.** The four logs were the same if a follower had been resumed with the leader and the true entry
had been acknowledged. In 600 such stories this rule lost 290, where 76 were lost without it. But an acknowledged entry
is now [final](two-resumed-nodes-elect-a-false-entry.md), so its keeper shows its commit. The figures there are
the same with this rule and without.

**The tests** are `a_true_and_a_false_entry_that_were_both_fetched_still_leave_a_leader` and
`nor_do_rival_entries_of_which_neither_has_committed_leave_them_without_a_leader`.

**The cost.** Both nodes that fetched may stop once, and keep a copy of their logs.
