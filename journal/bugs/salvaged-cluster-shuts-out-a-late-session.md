# A salvaged cluster shut out a session that began long after the surviving log ends

**Fixed,** at a cost that falls short of a promise.

If the survivor had been down for 300 epochs or more, a session that began after that got `410` when it resent, once a
session that began as late in the new cluster had ended.

**Cause.** One number stood for all ended sessions, and a session's name did not say in which cluster it began.

**Fix.** The name holds the cluster's id, and each cluster that a salvage makes has a number of its own. Any other
session never ends there: it is kept, and rationed, like an ordinary name. That also protects clients which leave the id
out. It replaces sparing the sessions that began within 300 epochs of the salvage, which was a guess at how long the old
cluster had run on.

**Tests.** `nor_for_one_that_began_long_after_the_surviving_log`, and
`the_sessions_of_each_salvaged_cluster_end_and_shut_out_only_its_own`.

**Cost.** Four more bytes in each id of a session. In a salvaged cluster, a client that leaves the id out uses up a name
with each session, and after a million must wait for them.
Sessions were promised never to be rationed, so
`known_bug_in_a_salvaged_cluster_a_session_without_its_id_never_ends` shows that. Such a name is the same whether its
session began here or in the old cluster. To end it is to refuse the old one's batches, which was the worse bug.

**Why that has no fix.** After a salvage, two names arrive that differ only in their random part. One is of a session
that has ended here, and must be refused, or its batch is applied twice. The other is of one that only the lost disks
knew, and must be taken. `there_is_no_deadline_for_a_session_that_no_survivor_saw` requires both. Only a record of each
ended name tells them apart, and that record is what is rationed. To refuse names without an id in every cluster would
break producers that work today, and would not help a cluster that an earlier release filled.

**Tried all the same.** [A patch](../../experiments/foreign-sessions-end.patch) has such sessions end as the cluster's
own do. Their names are then forgotten, and four tests of salvages fail: an old session that no survivor saw gets `410`
for batches that the salvage has lost.
