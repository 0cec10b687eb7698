# Shared load causes an election, or a new generation

**Open.** No fix has been tried.

No machine has failed, and all have the same caps, so the cluster should be slower and nothing worse. Answers stay
right. The tests are in the simulator's `tests/cluster.rs`. Each slows the links of 16 machines to 2 Mbit/s as a
backfill begins, and shows its case in all of its eight seeds.

## An election

**How it shows.** `cargo xtask sim cluster --overload --seed 69095`: every link falls from 26 to 6.4 Mbit/s at once, and
the leader steps down and is elected again.

**The cause,** from reading. Replies wait behind bytes that are already in the network. The slack learns only from gaps
that have ended while the follower still counted as reachable (`ledger/src/raft/congestion.rs`), so a first gap of over
a second deposes the leader and teaches it nothing.

**The test** is `known_bug_links_that_all_slow_down_at_once_cause_an_election`, which also holds that seed.

**The fix to try.** Let a leader stay in office while any bytes arrive from a majority, up to the most slack, and learn
from a gap that most followers end together.

## A generation

**How it shows.** Uploads fill one node's link, and the leader says that a sound node has stopped answering, or cannot
reach every other. [Real links of 25 Mbit/s](flow-control.md#real-machines) showed the like.

**The cause,** from reading. The slack and the failure timeout follow the *median* node, and only the node that takes
the uploads is late.

**The test** is `known_bug_uploads_that_fill_a_slow_link_cause_a_generation`.

**The fix to try.** Have a node read only as many bodies at once as its link carries, or stretch the timeouts for a node
that has said that it is taking uploads.

**Seed 940473 came to it another way,** traced at cef0337. Three nodes ran two replicas, so one held six workers and the
others three each, on slow disks and 2% of a core. Late in the backfill, that one was relieved as a straggler, which
ended its replica. Presumably it stood out only for having twice the work; if so, a node's busy share should be weighed
by the workers that it was dealt. The seed passes now, and is in the test command, but no fix was aimed at it. This way
has no test that fails: 100 seeds of that shape did not show it.
