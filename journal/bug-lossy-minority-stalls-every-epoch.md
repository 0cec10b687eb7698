# Two nodes of five that lose packets stop all announcements

**Open.** No fix has been tried.

**How it shows.** Every link of two nodes loses a fifth of its packets. The other three are a sound majority, but epochs
wait for over a minute, and the leader takes workers from sound nodes and leaves them on the lossy ones. With a clean
cut, the cluster recovers in seconds.

**The cause,** from reading. A link is either up or down, and is judged by pings, which are small enough to get through.
The rule for stragglers does not help: its baseline ignores only the worst eighth of the nodes, so one of the two lossy
nodes sets it, and their slowness passes for shared load.

**The test** is [`lossy_minority_stalls_every_epoch.py`](../reproductions/open/lossy_minority_stalls_every_epoch.py).
The simulator cannot show it, since it ends all loss of packets when it heals a majority.

**The fix to try** is that of [the lossy link](bug-lossy-link-stalls-the-cluster.md), after which the leader must blame
the fewest nodes that explain all the bad links. While an epoch is stalled, the baseline should be what a majority
achieves. The risk is that shared congestion then accuses a minority, as it
[already can](bug-shared-load-causes-an-election-or-a-generation.md). First let the simulator's unhealed machines stay
lossy.
