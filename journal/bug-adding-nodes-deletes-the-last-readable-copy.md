# Adding nodes deleted the last readable copy

**Partly fixed.** What is left takes unnoticed damage to a majority of the new set.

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
`old_copies_are_kept_while_most_of_a_new_set_of_nodes_has_lost_its_own`, in the cluster's stories. Damage that no node
has noticed yet, to a majority of the new set at once, still gets through, and is **open**:
`known_bug_old_copies_are_deleted_if_most_of_a_new_set_has_lost_its_own_unseen`. Reading every copy back first would
narrow that gap, but not close it.

**The tests.** `copies_that_new_nodes_lost_in_a_restart_are_made_again_before_the_old_ones_go` and
`so_are_copies_that_are_found_to_be_unreadable`, in the ledger's `resizing.rs`.

**The cost.** A harmless restart repeats the copying too, and a node that keeps restarting holds up the change until it
is stopped or removed. The same log now means something else, so the disk format is raised, and an older folder is
refused with one line and left untouched.
