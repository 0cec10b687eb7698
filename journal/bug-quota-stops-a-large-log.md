# At a quota, a large log could not take its next snapshot

**Fixed.**

**How it showed.** It was suspected from the code, and shown with an imitated quota. Once fragments had filled that, a
write with a snapshot of 5 MiB failed each time that it was tried. The node would then cast no vote, and learn of no
fragment that it could delete, until an operator made room.

**The cause.** A node keeps 128 MiB for its log, but by a count that does not show a quota. There it had only the
[ballast](bug-quota-defeats-the-ballast.md) of 8 MiB, and a snapshot is written twice.

**The fix.** The ballast grows to at least four times the log's file, up to those 128 MiB. What it gains still counts as
free, so a disk without a quota has as much room for fragments as before. We chose that over putting the snapshot off,
which would have changed what the log's file may hold, and only delayed the end.

**The test** is `a_large_log_is_rewritten_though_fragments_have_taken_the_rest_of_a_quota`. We have not tried a real
quota.

**The cost.** A log of over 2 MiB takes up to 120 MiB more of its disk, and keeps that when it shrinks. Where there is
no `fallocate`, those bytes are written, and the log waits.

**What it does not cover.** The ballast goes by the node's own log, so a far larger snapshot from the leader may not
fit. Limit the volume instead, as the runbook says.
