# Adding nodes deleted the last readable copy

**Fixed.**

**How it showed.** Six nodes were being added to three, and were started again on empty folders during the copying. The
change went on, and the three sound nodes deleted the only copies that could be read.

**The cause.** A replacement was checked once, when it was recorded. Nodes that are being added have no vote, so any
number of them can lose their disks without stopping the log.

**The fix.** While a change is being prepared, a restart of any node of the new set has every blob copied afresh. That
includes the nodes that stay, since a minority of the old set can be a majority of a smaller one. A replacement that is
reported unreadable is made again too, even in the joint stage, which now waits for it. A replacement in doubt is kept
for as long as the old copy is itself unreadable.

Copies that running nodes lost in the last seconds of the copying were not reported in time, and the old ones were still
deleted. So no stage ends until a majority of the new set has no damaged or doubted fragments, by its heartbeats. Test:
`old_copies_are_kept_while_most_of_a_new_set_of_nodes_has_lost_its_own`, in the cluster's stories.

Damage that no node had noticed still got through. So the joint stage now ends only once a majority of the new set has
read its fragments back from the device, after the last copy was made, and has recorded in the log that all were sound.
A start cancels a node's report, and a node that starts in that stage must have every fragment, since it cannot know
which it was counted on for. A read that fails leads to the rule above, and so to a fresh copy.

**What no rule can do.** The old copies go at some moment, and the last read is before it. Fragments that are lost in
between leave every node seeing just what it sees if they are lost right after the deletion, which a change with no
fault must reach. That takes damage to half of the new set, whose nodes vote by then: a majority failed at once. In a
shrink those may be few of the old set, as they would be a moment later.

**The tests.** In the ledger's `resizing.rs`: `copies_that_new_nodes_lost_in_a_restart_…`,
`so_are_copies_that_are_found_to_be_unreadable`, `old_copies_go_only_once_…` and
`a_node_that_loses_its_disk_in_the_joint_stage_…`. In the cluster's stories,
`so_are_they_if_none_of_those_nodes_has_noticed`.

**The cost.** A harmless restart repeats the copying too, and a node that keeps restarting holds up the change until it
is stopped or removed. The joint stage, which needs a majority of both sets and cannot be called off, lasts for as long
as it takes a majority of the new set to read all that it holds. The log has a new entry and the same log means
something else, so the disk format is raised, and an older folder is refused with one line and left untouched.

**What lost.** Putting the fragments in doubt, as a start does: every node would be unready at once. Reading back before
the joint stage: the new nodes have no vote then, so their failure after the read would be within the promises.
