# Congestion passes for a lossy node

Five real nodes and their clients shared one link of 20 or 50 Mbit/s, with a queue of 60 KB, and were offered more than
it carried. In six runs of seven, sound nodes lost their workers for
[poor links](bug-lossy-minority-stalls-every-epoch.md), in two to five generations a minute. Epochs went on being
announced, but one waited 39 s; in the run with no generation the longest wait was 19. We did not check the digests.

**Cause.** A full queue drops packets, and not evenly. A link that loses 3% more than four times
the usual was poor, unless producers were flooding one of its ends, and nothing else told congestion from damage. It is
not that late bytes now count towards a stall: without that rule it happened in five runs of six.

**Fix.** A full queue also delays pings, on every node. A node *finds queues* while its typical round trip is over 3 ms
longer than its shortest, and for 3 s after. While a majority does, a link is poor only if it loses 10% without its
bursts: its five worst half-seconds count as no worse than the sixth. A lossy minority delays too few of the sound
nodes' pings for that, and if it holds up the job, the queues drain.

**Tests.** `while_all_nodes_find_queues_only_a_steady_and_heavy_loss_is_a_links_own`, and
[`congestion_passes_for_a_lossy_node.py`](../reproductions/fixed/congestion_passes_for_a_lossy_node.py), which has
50 Mbit/s. It blamed a node in so many runs:

| | Runs |
|---|--:|
| With only the [test against chance](bug-lossy-links-cost-a-needless-election-or-generation.md) | 3 of 3 |
| Ignoring every link's three or five worst half-seconds | 4 of 5 |
| With a bar of 10% while a majority finds queues, bursts included | 4 of 5 |
| With the fix | 0 of 10 |

**Cost.** A node that loses 3 to 10% keeps its workers while most nodes' pings wait, which they also do on machines that
are short of CPU. Heartbeats have two more fields. The shortest round trip follows the typical one within minutes, so a
queue that never once drains comes to pass for distance.
