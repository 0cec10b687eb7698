# The copies for a change of nodes fill the disks, and then nothing can free them

**Fixed.**

Six of 1,600 seeds with `--tight-disks` ended with a few kilobytes of room, in the middle of a resize.

**Cause.** The old copies go only once all the new ones are made, and the new ones could take the room that is kept for
a checkpoint. If they did not all fit, neither the resize nor a checkpoint could ever end.

**Fix.** To keep all copies out of that room would stop the removal of dead nodes, which needs it. So a copy says how
much is still to be copied, and a disk gives it the checkpoint's room only if all of that fits. Otherwise a checkpoint
comes first, and leaves less to copy. [It now does](resize-and-checkpoint-stall-on-full-disks.md) whenever the
voters' disks cannot hold both, and it would fit and trim some input.

**Test.** `copies_for_a_smaller_cluster_leave_room_for_the_checkpoint_unless_they_all_fit`.

**Cost.** Eight bytes in each fragment's message. On tight disks a resize may wait for a close and a checkpoint.
