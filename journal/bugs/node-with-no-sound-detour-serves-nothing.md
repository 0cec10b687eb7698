# A node with no sound detour to the leader serves nothing

**Partly fixed.** A lossy link is now gone round, if one other node reaches both ends by sound links, and the job runs,
and has a majority, without this one.

**How it showed,** in stories, in which a node was asked for the latest epoch and a look-up about once a second. Each
case breaks P28.

| The node's way to the leader | Refused before | Now |
|---|--:|--:|
| Its own link loses 30 to 60%, and a third node reaches both | 16 to 67% | None |
| Its own link is cut, and that to the only third node loses 15% | Nearly all | 7 of 60 |
| It passes through two other nodes | All | The same |

**Cause.** A [detour](node-cut-off-from-the-leader-serves-nothing.md) ended at any answer to a ping, and a lossy
link lets some through. And a detour has one node in the middle, and takes no poor link.

**Fix.** A node without workers seeks the leader, or a member, if their link is poor, and no answer over a poor link
ends a detour. What is sent, and who is believed, are unchanged.

That alone hid the link from the leader, which leaves a node with a detour out of its survey. So the node no longer had
to wait 40 s for workers when its link passed for sound. A link that stalls now prolongs that wait in any case. With 5%
lost for 22 minutes, the workers went back too soon in 5 runs of 14, against 7 before the fix.

At first a node did so even when the job needed it. One whose disk hangs still carries a detour. So if the other two of
three had a link that lost 15%, and were restarted, whichever did not lead went round that link, and got no workers.
Epochs then waited over 30 s in 5 stories of 12, against none before the fix, and 69 s in one of three runs on real
nodes. So a poor link is now shunned only while the leader reaches a majority that has workers, not counting this node.
It is also enough that it reaches a majority, and every member of one replica. Without that, a node kept to its lossy
link with two replicas on four nodes: `a_node_goes_round_a_lossy_link_though_no_majority_has_workers_without_it`.
Otherwise any answer to a ping ends the detour, as before.

**Tests,** in the cluster's `detours.rs`: `a_node_goes_round_a_lossy_link_to_the_leader_until_that_is_mended`, and the
three that follow it.

**Cost.** The node in the middle carries that traffic for as long as the link is poor, and hellos with it.

**Still open.** In both cases the node reaches no majority by sound links.

- `known_bug_a_node_whose_only_way_to_the_leader_has_a_lossy_link_refuses_at_times`. A first attempt let detours take
  poor links, and was taken out because nothing then preferred a sound way. Now a seeker takes a poor link of its own
  only once it has found no other way for a failure timeout, and goes on looking:
  `a_lossy_detour_is_taken_until_there_is_a_sound_one`. That cuts the refusals in a minute from 60 to 7, and does not
  end them. A poor link between the middle node and the leader is still not taken.
- `known_bug_a_node_that_reaches_the_leader_only_through_two_others_serves_nothing`. The middle node cannot just use its
  own detour. A relay passes on only what comes from the sender itself, since the far end takes its word for who that
  was, and for the hellos that expose a resumed machine. A second relay would change that protocol, and was not tried.
