# Repair filled the room that was kept for a checkpoint

**Fixed.**

**How it showed.** The node with the smallest disk refused batches to keep room for a checkpoint. The others
acknowledged them, and it then rebuilt them into that very room. When another node died, no checkpoint fitted, and input
was refused for good.

**The cause.** Only urgent writes respected the reserve, and repair is never urgent.

**The fix.** A rebuilt fragment of a batch respects it too. One of a checkpoint does not, just as when it was first
written, or a disk that is half filled by a checkpoint could never be replaced. The disk now judges each write by
itself. It used to refuse a whole group for its largest reserve, which would have turned chunks away for queueing beside
a repair.

**The tests.** `batches_are_not_rebuilt_into_the_room_that_is_kept_for_a_checkpoint` in the cluster's stories, and
`a_chunk_is_not_refused_for_sharing_a_sync_with_a_fragment_that_is` in the server.

**The cost.** A node whose disk is down to its reserve is not ready, and counts as failed, until the next checkpoint
trims the batches that it lacks.
