# A lossy leader took its own losses for congestion

**Fixed.**

**How it showed.** In `queues_that_drop_nothing_do_not_hide_a_lossy_minority`, seed 15, an epoch took 17.8 s against a
limit of 12. It was the one such run in 200 seeds, with early elections or without. Another change had dealt the seed
afresh.

**Cause.** The leader and one more of five nodes lost 8% of their packets. The leader stopped hearing one sound node, so
half of those that it still heard were lossy, and set the usual loss. No node then stood out, and with queues in the
network, losses are put down to congestion for 10 s. Two sound nodes did report far better links. But one of them had
not itself seen its link to the leader stall, though the leader had.

**Fix.** When the leader asks whether other nodes do better, it holds its own links against each such node's usual loss.
A stall counts in either direction.

**Test.** That story. The seed now takes 9.3 s, and the worst of the 200 takes 11.4 s.
