# Two resumed nodes get a false entry elected

**Open,** with a fix left to try.

**How it showed,** in the ledger's simulated world only. A leader of five committed with a follower and a third node,
the keeper, which lost power before it learned of that. The leader and the follower were put back with their memory. The
leader gave the follower a false entry, and died. The other four all reached each other, and the two that had neither
entry elected the follower, in 20 runs of 20. If the keeper stayed up, and only missed the news of the commit, they did
so in 10 of 20, though only two nodes had then failed. If it had that news, nothing was lost.

**The cause.** The voters see two entries in one place, each on one node, and neither known to have committed. No stamp
exposes the follower, if it has sent the keeper nothing since the snapshot, or if the keeper has restarted.

**No rule for voting can mend it.** The voters see the same if only the leader was resumed, the keeper took the false
entry, and neither entry committed. There, promise 5 obliges them to elect one of the two. They also see the same with
the roles of the keeper and the follower exchanged, so no choice is always right. That assumes that (1) a snapshot puts
back all that a node can read, which VMClock denies; (2) promise 5 is kept; and (3) a client is answered while only the
leader knows of the commit.

**What lost.** Voting for neither of two rivals denies (2). It turned the loss into a stall, but it also stalls where
only a leader was resumed, and failed eight tests that pass now.

**Left to try** is to deny (3): to acknowledge and announce only once a majority has synced the *commit* of an entry.
The keeper then knows of it, even after a restart. We imitated that by taking a close as acknowledged only once one more
entry had committed. It was then kept in 160 runs of 160, with and without the restart and with one or two false
entries. Without that wait it was lost in 137. It is not built. It would cost every acknowledgement another round trip
and another sync, and does nothing for [a false entry that commits](bug-resumed-leader-acknowledges-two-histories.md).

**The tests** are `known_bug_two_resumed_nodes_get_a_false_entry_elected_while_its_keeper_restarts` and
`known_bug_two_resumed_nodes_get_a_false_entry_elected_though_its_keeper_stays_up`.
