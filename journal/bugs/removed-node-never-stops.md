# A removed node ran on for ever, saying that it had no majority

**Fixed.**

**How it showed.** `every_node_is_replaced_under_load_and_every_answer_is_right` now and then gave up waiting for a
removed node to stop. `remove-node` had finished, and the other nodes served as they should.

**The cause.** A leader sends a node no entry or heartbeat once its removal is applied. So the node had two chances to
learn of it: one bare word of the commit, which is not sent if an entry is leaving, and the reply to any message of its
own that was still on its way. If it missed both, it had no vote, never stood for election, and so never spoke again. A
lost packet could always do that. Since entries wait to be [final](two-resumed-nodes-elect-a-false-entry.md), a
leader under load more often has an entry to send at that moment.

**The fix.** A node that hears no leader and cannot stand pings one other node in every election timeout, and any that
knows of its removal tells it to stop. That covers a node that is leaving, one whose addition was called off, and a
voter that lacks a commit. The tests are `nodes_that_are_removed_under_load_stop` and the three with `removed_unheard`
in their names.

**The cost.** A node that missed the news stops about two seconds late, or thirty if it never heard that the change had
begun. No message or format changes.

**If all the voters that it knew had been removed too,** nobody that it called could tell it. That was 1 of 550 removed
nodes in random stories of changes, cuts and restarts. So the leader now pings the removed ids in turn, and the answer
gets the news in reply. The test is `a_node_that_is_removed_unheard_with_all_the_voters_it_knows_stops`. It costs one
small message in every election timeout for as long as the cluster lives, and such a node waits up to one timeout for
each id that has ever been removed.

Only the ledger's tests have shown that case, and they have no connections. Real nodes that were added later keep
calling all the others, and their hello makes a removed one speak: killed or paused, it stopped within 0.3 s of its
return, with the pings or without.

**The pings leaked at first.** If the leader had no address for a removed id, and that node had never called, as after
an addition that was called off, they waited for a connection for ever, up to a lane's 256 MiB. Messages for such a node
are now dropped until it calls. The test is `but_until_it_calls_no_message_waits_for_it`. So once a node has been
removed, the leader's `tidewater_peer_dropped_messages_total` rises by one each second.
