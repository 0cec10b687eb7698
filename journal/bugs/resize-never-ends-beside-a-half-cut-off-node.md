# A resize never ended beside a node that reached only the leader

**Fixed.**

**How it showed.** An independent test of the core cut one node of five off from all but one other. `add-node` and
`remove-node` stayed at "copying data" for the 120 s watched, in six runs of six.

**Cause.** Each blob was dealt to one fixed node among those that the leader reached. Nobody took over the share of a
node that could not store its copies.

**Fix.** A node moves on to the next share whenever no blob has been copied for two timeouts. So every sound node comes
to every share, and the nodes need not agree on the round. Adding shares instead would multiply the copies on disks that
are full.

**Cost.** Such a resize waits about 10 s for each neighbouring node that cannot copy. A blob that takes longer than that
while no other ends may be copied twice.

**Test.** `others_copy_the_share_of_a_node_that_reaches_only_the_leader`.
