# At a quota, a large log could not take its next snapshot

**Fixed.**

**How it showed.** It was suspected from the code, and shown with an imitated quota. Once fragments had filled that, a
write with a snapshot of 5 MiB failed each time that it was tried. The node would then cast no vote, and learn of no
fragment that it could delete, until an operator made room.

**The cause.** A node keeps 128 MiB for its log, but by a count that does not show a quota. There it had only the
[ballast](quota-defeats-the-ballast.md) of 8 MiB, and a snapshot is written twice.

**The fix.** The ballast grows to at least four times the log's file, up to those 128 MiB. What it gains still counts as
free, so a disk without a quota has as much room for fragments as before. We chose that over putting the snapshot off,
which would have changed what the log's file may hold, and only delayed the end.

**The test** is `a_large_log_is_rewritten_though_fragments_have_taken_the_rest_of_a_quota`. We have not tried a real
quota.

**What the fix broke.** On a disk that fragments have filled, most of the room that counts as free for the log is now in
the ballast. A write spent that when it had to, but the mending of a damaged file did not. So on a full tmpfs, and on
ext4, a log of 18 MB that had rotted was not mended as its node stopped, and the next start gave it up. Both now spend
it: `a_large_log_that_has_rotted_is_mended_in_the_room_that_its_ballast_holds`.

And the size that was wanted never fell, so under a quota, fragments could be refused until a restart for the sake of a
log that had long since shrunk. It now follows the log:
`a_ballast_that_has_been_spent_is_made_again_for_the_log_as_it_now_is`.

**The cost.** A log of over 2 MiB takes up to 120 MiB more of its disk, and keeps that until it is spent. Under a
quota, fragments have that much less, and none is stored while it does not fit. Where there is
no `fallocate`, those bytes are written, and the log waits.

**What it does not cover.** The ballast goes by the node's own log, so a far larger snapshot from the leader may not
fit. Limit the volume instead, as the runbook says.
