# Congestion passes for a lossy node

**Partly fixed.**

Five real nodes and their clients shared one link of 20 or 50 Mbit/s, with a queue of 60 KB, and were offered more than
it carried. In six runs of seven, sound nodes lost their workers for
[poor links](lossy-minority-stalls-every-epoch.md), in two to five generations a minute. Epochs went on being
announced, but one waited 39 s; in the run with no generation the longest wait was 19. We did not check the digests.

**Cause.** A full queue drops packets, and not evenly. A link that loses 3% more than four times
the usual was poor, unless producers were flooding one of its ends, and nothing else told congestion from damage. It is
not that late bytes now count towards a stall: without that rule it happened in five runs of six.

**Fix.** A full queue also delays pings, on every node. A node *finds queues* while its typical round trip is over 3 ms
longer than its shortest, and for 3 s after. While a majority does, a link is poor only if it loses 10% without its
bursts: its five worst half-seconds count as no worse than the sixth.

**That alone hid real loss.** Pings also wait where nothing is dropped, and a lossy minority delays many itself. With
two nodes of five losing 7 or 8%, and 20 ms more on every ping, a story's epochs took up to 30 s and more, where they
had taken 8. So the bar is lifted in two cases, and those epochs take 8 s again:

- Some node has a steady loss that dwarfs the usual on more links than the square root of the cluster's size. In nine
  runs on a full link, no node had even two such links. Links to a node that has gone do not count: they lose
  everything, and so lifted the bar for all the others.
- A link has had such a loss for 10 s running. On the full link, the longest was 2 s.

**Tests.** `while_all_nodes_find_queues_only_a_steady_loss_that_is_heavy_or_lasts_is_a_links_own`,
`queues_that_drop_nothing_do_not_hide_a_lossy_minority`, `a_dead_node_is_not_the_lossy_one_that_rules_out_queues`, and
[`congestion_passes_for_a_lossy_node.py`](../../reproductions/open/congestion_passes_for_a_lossy_node.py), which has
50 Mbit/s. It blamed a node in so many runs:

| | Runs |
|---|--:|
| With only the [test against chance](lossy-links-cost-a-needless-election-or-generation.md) | 3 of 3 |
| Ignoring every link's three or five worst half-seconds | 4 of 5 |
| With a bar of 10% while a majority finds queues, bursts included | 4 of 5 |
| With the fix | 1 of 44 |

**Cost.** While most nodes' pings wait, a single link that loses 3 to 10% is got round about 10 s later, and not at all
if it does so only in bursts. Heartbeats have three more fields. The shortest round trip follows the typical one within
minutes, so a queue that never once drains comes to pass for distance.

**Still open,** in that one run. Its cause was not recorded, but the steady loss of sound links often reached 7 or 8%,
which is close to the bar. With a bar of 20% no run of 32 blamed a node, but
`a_lossy_leader_gives_way_to_a_sound_majority_that_it_cannot_see` had an election after its 30 s, so that was taken out.
To try: keep pings that were delayed by loss from counting as queues, and then raise the bar.
