# Under a quota, input takes the room for a checkpoint, and is then refused for good

**Fixed.**

**How it showed.** In a story, three disks had a limit of 6 MiB that their count of free space did not show. One epoch's
input, which made 2 MiB of state, filled them. Ten minutes after its close, input was still refused. With the same limit
in plain view, the close made room.

**The cause.** The [room for a checkpoint](../checkpoint-reserve.md) is kept by the free space that `statvfs` reports. A
node learns of any other limit only when a write fails, and by then input has taken that room. Only a checkpoint can
free input.

**Fix.** The node asks the kernel for its user's and group's quotas, and counts no more as free than they leave. It does
not ask under a filter of system calls, since systemd's would kill it. Our kernel has no quotas, so
`a_node_sees_that_its_quota_is_used_up_and_the_status_of_another_says_so` imitates its answer.

**A second fix** covers the quotas that the kernel does not tell of. The node allocates a nameless file of three times
what a checkpoint may need, and frees it at once. If less fits, that is its room, and all the rules and warnings for a
small disk apply. It probes as its data grows, and every 10 s. Where nothing can be allocated, as on NFS 3 or ZFS, it
writes the file in the background, and repeats that for at most a fiftieth of the time.

**Argued only.** To hold the room in a file, as [for the log](quota-defeats-the-ballast.md), would also keep it from
other programs. But the leader would still plan by a room that is not there, and `status` could not warn.

**Cost.** None on ext4, XFS, tmpfs or an overlay, unless something is mounted with quotas. Elsewhere a probe can take
the last of a tight quota for a moment. The node repeats a write that fails then, but another program under the same
quota may see an error. The log's 128 MiB now come out of a quota too.

**Test.** `input_leaves_room_for_the_checkpoint_under_a_quota_that_nothing_shows` and the three after it imitate a quota
under the real disk. They replace a story whose model of a disk could not show this fix.
`reproductions/fixed/a_hidden_quota_leaves_no_room_for_a_checkpoint.py` uses a real quota of 200 MiB on Btrfs. Three
epochs took 192, 0 and 0 batches before, and 30, 24 and 20 after. We have not tried NFS or ZFS.
