# A resize could not use the last copy of some data, and calling it off deleted that

**Fixed.**

**How it showed,** in the ledger's simulated world. Three nodes were being replaced by three others, and lost their
fragments once all had been copied. That is a majority failed at once, but every batch was still on the new nodes. If
one of those then restarted, the change never ended and input was refused for good. If it was called off, or given
another aim, as an operator well might, the last fragments were deleted.

**The cause.** [A replacement in doubt is kept](adding-nodes-deletes-the-last-readable-copy.md) while the old copy
is unreadable, but it was made again only from that old copy. And a new aim dropped every replacement.

**The fix.** A blob whose old copy is unreadable is copied from its replacement. While there is such a blob, a request
for other nodes than are aimed at is refused when its entry is applied. At first only the node that was asked refused
it, and one that had yet to hear of the loss let it through.

**The tests** are `such_a_copy_is_made_again_from_itself_if_a_new_node_restarts`,
`a_change_is_not_called_off_while_its_copies_may_be_the_last` and
`nor_is_it_called_off_through_a_node_that_has_yet_to_hear_of_the_loss`, in the ledger's `resizing.rs`.

**The cost.** Until the data can be read, a new node that has died cannot be dropped from the change. Start another
under its id. A loss that no node has yet found and recorded does not hold the request back. A log that already has such
a request would now mean something else.
