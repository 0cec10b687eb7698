# A forked minority halted the sound majority with "two digests differ"

**Fixed.**

**How it showed.** Two machines of five were put back to before the cluster grew, and carried on by themselves. A sound
node heard their digest of an epoch, took it for the job's fault, and all three stopped announcing.

**The cause.** Only the ledger's messages were checked for a missed change of nodes.

**The fix.** [The same rule](node-of-old-cluster-makes-false-announcements.md). Credentials also have the log's hash
at the point that the sender has applied, which exposes a fork with no change of nodes to any receiver that has that
place in its log. The ledger believes a relay only if it knows of the latest change, since it vouches for the senders.

**The tests.** `nothing_that_old_disks_say_after_they_have_missed_a_change_of_nodes_is_believed` and
`nor_is_a_history_that_has_the_same_nodes_and_other_entries`, in the cluster's `strangers.rs`, and
`a_relay_is_not_believed_until_it_knows_of_the_latest_change_of_nodes`, in the ledger's.

**The cost.** Just after a change of nodes, what goes through a relay that lags is lost, and is sent again directly.
