# Lossy links cost a needless election or generation

**Partly fixed.** Two stories failed once
[each entry was followed by a record](bug-two-resumed-nodes-elect-a-false-entry.md), which changed only which packets
were lost. The faults were older: each story had passed by the luck of its one seed. Nothing was lost, and no answer was
wrong.

## A poor link that the majority needs

**The slack faded between the long gaps of a lossy link,** and the next one deposed the leader. It now fades only once
most followers' gaps are short again. Of 80 seeds,
`a_node_with_a_hung_disk_is_no_reason_to_replace_a_leader_over_a_poor_link` fails with 25 without that, and with 6 with
it. The rule's own test is `the_slack_of_a_long_gap_is_kept_until_the_shorter_gaps_end_too`.

**The cost** is that, after congestion, a dead leader is replaced up to 4 s late for longer than it was: for as long as
most followers still miss two heartbeats running now and then.

**Still open:** `known_bug_a_poor_link_that_the_majority_needs_can_cost_an_election`. The cause of those 6 has not been
settled. Four losses running would outlast the most slack there is.

## Loss that all links share

**A link that had carried a dozen packets and lost none passed for sound,** and a busy one with the same loss was held
against it. As a yardstick, a link now counts as losing at least a quarter of a packet. That mends the one seed of
`loss_that_all_links_share_costs_no_generation_and_no_election`, and **no other of 60**, so it is no fix for the bug. It
did no harm either: a node of three that lost 4 to 20% was dropped in the same second, or kept alike, in all of 48 runs.

**Still open:** `known_bug_loss_that_all_links_share_can_cost_a_generation_or_an_election`. With 4% lost on every link:

| Nodes | Seeds | With a needless election | With a needless generation |
|--:|--:|--:|--:|
| 3 | 60 | 1 | 0 |
| 5 | 60 | 0 | 3 |
| 7 | 30 | 0 | 2 |
| 9 | 20 | 0 | 5 |

In those that we looked into, a node was blamed for a lossy link. It seems that some link of many stands out by chance,
since each is judged on a few hundred packets. The [exact search](bug-greedy-choice-misses-the-sound-majority.md) for
nodes to drop had no part in any. To try: ask for more packets before a link is blamed, the more links there are.

## In the simulator

At one point between these changes, seed 213 kept a lossy leader for 28 s, with 7 of 15 nodes failed, and missed its 30
s. That is like [the late recovery on the grid](bug-lossy-minority-on-the-grid-recovers-late.md). It passes now, and so
do 300 seeds of `--lossy`, but we have not shown that its cause is gone.
