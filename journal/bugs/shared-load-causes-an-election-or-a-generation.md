# Shared load causes an election, or a new generation

**Fixed.**

No machine had failed, and all had the same caps, so the cluster should have been slower and nothing worse. Answers
stayed right. There were three ways. On still slower links the first two [remain](links-too-slow-for-heartbeats.md).
All figures are the simulator's.

## An election

**How it showed.** `cargo xtask sim cluster --overload --seed 69095`: every link fell from 26 to 6.4 Mbit/s at once, and
the leader stepped down and was elected again.

**The cause.** Replies wait behind bytes that are already in the network. The slack learnt only from gaps that had
ended, so a first gap of over a second deposed the leader and taught it nothing.

**The fix.** The transport tells the node when bytes cross a link late. The leader then counts that follower's gap so
far, and a follower goes on waiting for that leader, up to the most slack. Nothing is told on a healthy network, or by a
peer that is dead or cut off. Reads ask a majority and use no clock, so they are as safe as before.

The simulator follows the transport here. A late echo queues for the way back, and a receiver is told only of a frame
that took twice the limit, since the real one sees how long half of a window takes.

**The tests** are `links_that_all_slow_down_at_once_cause_no_election`, which holds that seed and failed in all eight of
its own, `both_ends_of_a_link_that_is_backed_up_are_told_so`, and
`bytes_that_trickle_from_a_silent_leader_excuse_it_only_while_they_come_and_not_for_long`.

**The cost.** A leader that has hung, or left office, while its late bytes still arrive is replaced up to 4 s later.

## A generation, for uploads

**How it showed.** Uploads filled one node's link, and the leader said that it had stopped answering, or could not reach
every other. [Real links of 25 Mbit/s](../flow-control.md#real-machines) showed the like.

**The cause.** The timeouts follow the *median* node, and only the node that takes the uploads is late. Once the
leader's heartbeats were late, that node even stopped sending its own.

**The fix.** The node says that its link is full, and goes on sending heartbeats to the last leader that it knew.
[The leader is then patient](../flow-control.md#telling-a-busy-node-from-a-dead-one) in all but silence. Late uploads
are reported every 1 KiB, and not 8, or a leader that took them resigned as slow before it knew of them.

**What failed.** Asking that the node's round trips be long too: pings are small, and get their fair share at once.
Waiting 5 s longer for pings, whatever the link carries, left 11 runs of 48.

**The tests** are `uploads_that_fill_a_slow_link_cause_no_generation`, which failed in all eight seeds, and
`uploads_that_never_end_hide_no_death_and_no_broken_link`.

**The cost.** Heartbeats have two more fields. While a node takes late uploads, as from a slow client too, its hung disk
is noticed after 6 s and not 1.5, and its broken link after up to 10 s and not 3.5. If it leads, so is any node's.

## A generation, for twice the work

**How it showed.** In seed 940473 at cef0337, three nodes ran two replicas, so one held twice the workers. It was
relieved as a straggler, which ended its replica.

**The cause.** Workers share their machine, so the share of them that is busy grows with their number. Twice the workers
gave up to twice the share, and so used up most of the factor of three that is meant for the spread between machines.

**The fix.** The limit is raised in proportion to the workers that a node has beyond the baseline's.

**The test** is `a_node_that_stands_out_only_for_having_twice_the_workers_is_no_straggler`. It needs a machine that is
also 2.5 times slower: on equal machines the share never reached three times the others'.

**The cost.** A share cannot pass 100%. So a node with twice the workers never stands out by it, once a sixth of the
others' workers are busy. That was a third.
