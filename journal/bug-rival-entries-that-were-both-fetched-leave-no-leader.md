# A true and a false entry that were both fetched leave no leader

**Open.**

**How it showed,** in the ledger's simulated world only. A leader of five gave an entry to one follower, was put back
with its memory, gave a false entry to a frozen follower, and died. A partition then left each of those followers with
one other node, which fetched its entry. Once all four reached each other, they elected nobody, in 20 runs of 20, even
with the fifth back on an empty disk. Nothing was lost, and neither entry had committed.

**The cause.** A node [gives up a fetched entry](bug-fetched-false-entries-leave-no-leader.md) only for candidates that
took theirs from a leader. Here each of the two that fetched can count itself and one other, which is no majority.

**What lost.** Counting the other node that fetched ends this stall. But the four logs are the same if a follower was
resumed with the leader and the true entry had committed, and there it can lose that entry. In 600 stories of two
resumed nodes, with random partitions and restarts, it lost 290 and stalled none. Without it 76 are lost and 352 stall.
The loss is the worse of the two.

**Left to try:**
[acknowledging only a commit that a majority has recorded](bug-two-resumed-nodes-elect-a-false-entry.md). An entry whose
commit no majority has recorded would then be safe to give up.

**The test** is `known_bug_a_true_and_a_false_entry_that_were_both_fetched_leave_no_leader`.
