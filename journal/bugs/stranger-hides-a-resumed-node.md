# A node that is no member could hide that another was resumed

**Fixed.** Found by reading the code, and shown only in the ledger's tests.

**The cause.** The [handshake](../one-handshake.md#a-machine-resumed-from-a-snapshot-the-rules-in-full) took stamps and
answers to pings from any sender that had not been removed, even one of another cluster or of none. That could do harm
in two ways:

- A stranger that ran under a member's id replaced that member's last stamp. If the member was then resumed from a
  snapshot, the hello that should have exposed it showed it the stranger's stamp. A stranger's start is in no log, so
  nothing else need tell.
- A spare machine that had stood still with a leader kept its connection, and answered the resumed leader's ping. The
  leader then opened new connections while still in office. A member that does so counts as failed, but a spare does
  not.

**The fix.** Only a sender that is believed can replace another process's stamp, or answer a ping. A stranger's stamp is
still kept if there is no other, since a node that is being formed is a stranger at first.

**The tests** are `a_follower_is_exposed_though_another_clusters_node_has_had_its_id_meanwhile` and
`an_answer_from_a_node_that_is_in_no_cluster_opens_nothing`.

**The cost.** A node whose only open connections are to strangers holds a new one for up to 2 s.
