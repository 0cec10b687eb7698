# Congestion passes for a lossy node

**Open.**

Five real nodes and their clients shared one link of 20 or 50 Mbit/s, with a queue of 60 KB, and were offered more than
it carried. In six runs of seven, sound nodes lost their workers for
[poor links](bug-lossy-minority-stalls-every-epoch.md), in two to five generations a minute. Epochs went on being
announced, but one waited 39 s; in the run with no generation the longest wait was 19. We did not check the digests.

**Cause, as far as we can tell.** A full queue drops packets, and not evenly. A link that loses 3% more than four times
the usual is poor, unless producers are flooding one of its ends, and nothing else tells congestion from damage. It is
not that late bytes now count towards a stall: without that rule it happened in five runs of six.

**Test.** [`congestion_passes_for_a_lossy_node.py`](../reproductions/open/congestion_passes_for_a_lossy_node.py).

**Not tried.** While most nodes' links are backed up, each could be held to the 10% of a flooded link. A lossy minority
backs links up too, so that could bring back its stall.
