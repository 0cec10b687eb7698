# A deleted segment outlived its deletion for a moment

**Fixed.**

**Found by** continuous integration.

**How it showed.** `rebuilt_fragments_keep_no_room_of_a_checkpoint_that_has_failed` found a segment on the disk after
its last fragment's deletion had been reported. With four copies of it on two cores, 47 runs of 600 failed.

**Cause.** The writer of checkpoints reported a write, and then took hold of the segment again to drop it from the
kernel's cache. A deletion in that moment was not the last use, so the file went only when the writer let go. No room
was lost for longer than that.

**Fix.** The writer reports after it has let go. The test is unchanged, and passed 600 runs of 600 in the same way.

**Cost.** A chunk of a checkpoint is acknowledged one system call later. Batches are not affected.
