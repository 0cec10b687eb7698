# Two resumed nodes got a false entry elected

**Partly fixed.** What is left takes a majority failed at once.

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
only a leader was resumed, and failed eight tests.

**The fix** denies (3). Each entry already recorded how far the log had committed. An entry is now *final* once such a
record of it has committed, and [only final entries are applied](../../crates/ledger/src/raft/finality.rs), on any node.
The keeper then has the commit on its disk before any client hears of the entry. The leader sends the record at once,
alone if nothing else is due. What is final follows from the log, so restarts, snapshots, fetched logs, new leaders and
relays need nothing more. Two things did:

- A read waits for what the leader has applied, and not for what it has committed.
- A message says how far its sender has got, so that a history that has missed a change of nodes shows. That still
  counts committed entries, but stops before one that may change the membership and is not final.

**Under random faults,** with random partitions and restarts after one or two false entries, in 600 stories each:

| Resumed | Largest side | Lost, before | Stalled, before | Lost, after | Stalled, after |
|---|--:|--:|--:|--:|--:|
| The leader | 2 or 3 | 0 | 0 | 0 | 0 |
| The leader and a follower | 2 | 144 | 117 | 0 | 0 |
| The leader and a follower | 3 | 213 | 48 | 63 | 0 |

In all 63 the keeper was cut off from the other three, so three of five had failed at once. That is
[the case that cannot be fixed](old-disk-votes-while-leader-is-paused.md). Given (1), those three see the same as if
nobody had been resumed, the false entry were the only one, and the leader and the keeper had just failed. There, (2)
obliges them to go on. `known_bug_two_resumed_nodes_get_a_false_entry_elected_while_its_keeper_is_cut_off` shows it. Nor
does the fix do anything for [a false entry that commits](resumed-leader-acknowledges-two-histories.md).

**The tests** are `two_resumed_nodes_get_no_false_entry_elected_while_its_keeper_restarts`,
`two_resumed_nodes_get_no_false_entry_elected_though_its_keeper_misses_the_news` and
`under_random_partitions_resumed_nodes_lose_nothing_unless_a_majority_fails`. Older stories that need a commit of which
no follower has heard used to stop at the acknowledgement. They now stop at the commit, with `commit_unheard`, and those
that can are also told from the acknowledgement on.

**The cost.** Whatever goes through the log takes another round trip and another sync, even on one node. An epoch has
three such steps: its last batch, its close and its announcement. A quiet cluster writes twice as many entries. The
bound on a batch and its close, in the ledger's world of 16 nodes, went from ten hops and three syncs to fourteen and
five, or from 21 ms to 25. No format changed, but an older leader would send no record, so the wire's number was raised.

**The extra entries showed** older faults:
[needless elections and generations](lossy-links-cost-a-needless-election-or-generation.md) over lossy links, and
[a slow catching up](follower-far-behind-catches-up-slowly.md). They also dealt the simulator's seeds afresh, and
none of the first 2,000 caught the planted bug `copy-votes` any more. Its test keeps those seeds, and now draws only the
two faults that the bug needs, which caught it in 2 seeds of 400, against 6 of 5,000.
