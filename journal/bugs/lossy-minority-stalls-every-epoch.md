# Two nodes of five that lost packets stopped all announcements

**Fixed.**

**How it showed.** Every link of two nodes lost a fifth of its packets. The other three were a sound majority, but
epochs waited for over a minute, and the leader took workers from sound nodes and left them on the lossy ones.

**The cause.** A link was either up or down, and was judged by pings, which are small enough to get through. The rule
for stragglers did not help: its baseline ignores only the worst eighth of the nodes. And a leader never blamed itself
for its own broken links, but the nodes at their other ends.

**The fix.** Nodes report [what their links lose](lossy-link-stalls-the-cluster.md). The leader holds that against
the loss at which a majority of the nodes each reach a majority (`cluster/src/health/poor_links.rs`), and drops the
nodes with the most poor links, if a majority is left. If it is one of them it resigns, and such nodes stand last in
elections. Reads and writes of fragments do without poor links. On real processes, with TLS, the longest wait was 4 to
6 s for two nodes of five, and for three of seven in two replicas, with or without the leader among them.

**What went wrong on the way.**

- Under 4% loss on every link, a quiet link often showed none, and so accused the busy ones. The links that another is
  held against now carry ballast, and the threshold is 3% *plus* four times the usual.
- A sound leader resigned every half minute as being slow, since half of its pings went to lossy nodes. Loss that all
  shared did the same. Round trips no longer count against a node that shares its losses with others.
- With 20 lossy nodes of 41, some sound ones had little but lossy neighbours, and set the usual. A large cluster now
  takes it from fewer links and nodes.
- A lossy leader that was cut off from two sound nodes kept a lossy majority for good (the simulator found it). A node
  with a poor link to the leader now asks for another, if it hears nodes that the leader does not.
- That caused 14 elections in two minutes when the node that it heard had a hung disk, and so answered pings but no
  leader. A pong now says so. The test is `a_node_with_a_hung_disk_is_no_reason_to_replace_a_leader_over_a_poor_link`.
- Where two lossy nodes of five each had two poor links, and shared a neighbour, that neighbour could be dropped first.
  No majority was then left, so nobody was dropped at all. The leader now also tries keeping the nodes with the fewest
  poor links. The test is `whichever_links_of_two_nodes_in_five_are_poor_the_rest_get_a_generation_without_any`. Both
  ways are greedy: they are checked for every pattern among five nodes, and
  [can miss a sound majority](greedy-choice-misses-the-sound-majority.md) among more.
- At 4 or 5% loss most probes were on time, so the verdict took 20 to 50 s, and under heavy input an epoch waited up to
  42 s. A round is now also bad if the link lost packets and any bytes crossed it late. The verdict then took 6 to 9 s,
  and the longest wait was 13 s. The test is
  `a_link_whose_losses_hold_up_its_records_is_poor_though_every_probe_is_on_time`.

**The tests** are the stories in `poor_links.rs`,
[`lossy_minority_stalls_every_epoch.py`](../../reproductions/fixed/lossy_minority_stalls_every_epoch.py), and the
simulator's `--lossy`, which keeps the unhealed machines lossy while it times the recovery. One run in nine does so
without the flag.

**The limits.** Near the threshold of 3% a link is poor only at times. The verdict may then blame a sound node first,
and batches are still sent over such links. With 3 to 5% lost and heavy input, up to half of the batches were not taken
within 10 s, and an epoch waited up to 18 s. A clean cut of a few seconds can pass for loss once it has healed, and so
cost a node its workers for 40 s. On the grid, a lossy minority of nearly half
[could take over 30 s](lossy-minority-on-the-grid-recovers-late.md), which is fixed.

**The cost.** A node whose links lose 3% of their packets, and stall for it, loses its workers until 40 s after that
ends. Input is meanwhile coded for fewer holders, and takes more disk. While every link stalls, an election takes up to
one timeout longer. A slow node is not relieved for its round trips while its links and others lose over 1%.
