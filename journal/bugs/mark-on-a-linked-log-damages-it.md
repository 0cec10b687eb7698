# The mark on a linked log could damage it

**Fixed.**

**How it showed,** in an attempt to break [another fix](folder-overwritten-after-a-burst-votes.md). A running node's
log had a second hard link, and was overwritten through that with an older copy. The node stopped, and could not write a
new file. At its next start the log was unreadable, and was quarantined.

**The cause.** A file that a link would keep is marked as a copy before it is replaced. The mark went where the node
remembered the records to end, which was now beyond a gap. The slot then told of records that were not there.

**The fix.** A file that something else has changed is scanned first, and marked where its records really end. One that
cannot be read is left alone.

Beside it was another bug. A log that had been *deleted*, and that one link kept, passed for unlinked and was not
marked. Linked back with its witness, it passed for the original, whatever had been written since. Its own name now
counts as a link only if that is there.

**The tests** are `a_linked_log_that_is_overwritten_and_cannot_be_replaced_at_a_stop_is_still_a_sound_copy` and
`a_deleted_log_that_is_written_afresh_and_linked_back_with_its_witness_is_a_copy`.

**The cost.** Such a stop reads the file once more, and makes one more sync.
