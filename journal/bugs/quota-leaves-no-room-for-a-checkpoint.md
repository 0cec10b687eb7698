# Under a quota, input takes the room for a checkpoint, and is then refused for good

**Partly fixed.** It is open for a quota that the node cannot ask the kernel for.

**How it showed.** In a story, three disks had a limit of 6 MiB that their count of free space did not show. One epoch's
input, which made 2 MiB of state, filled them. Ten minutes after its close, input was still refused. With the same limit
in plain view, the close made room. We have not tried a real quota.

**The cause.** The [room for a checkpoint](../checkpoint-reserve.md) is kept by the free space that `statvfs` reports. A
node learns of any other limit only when a write fails, and by then input has taken that room. Only a checkpoint can
free input.

**Fix.** The node asks the kernel for its user's and group's quotas, and counts no more as free than they leave. It does
not ask under a filter of system calls, since systemd's would kill it. Our kernel has no quotas, so
`a_node_sees_that_its_quota_is_used_up_and_the_status_of_another_says_so` imitates its answer.

**Not tried.** To hold the room in a file, as [for the log](quota-defeats-the-ballast.md), would cover every quota. But
every node would then keep resizing a file as large as its checkpoint, on the path of its batches.

**The test** of what is open is `known_bug_a_quota_leaves_no_room_for_the_checkpoint_that_would_free_it`, in the
cluster's `space.rs`.
