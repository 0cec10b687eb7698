# A replaced disk on a full cluster was never rebuilt

**Fixed.**

**Found by** an independent test of the limits of memory and disk.

**How it showed.** A node was wiped while the cluster kept trying to save a checkpoint that did not fit. Its disk filled
with far fewer fragments than the others had, and it never became ready. That happened in about one wipe in seven.

**Cause.** A segment is deleted only with its last fragment. Rebuilt fragments shared segments with the chunks of the
checkpoints that failed, and so kept their room.

**Fix.** Rebuilt fragments have their own writer, and so their own segments.

**Test.** `rebuilt_fragments_keep_no_room_of_a_checkpoint_that_has_failed`.
