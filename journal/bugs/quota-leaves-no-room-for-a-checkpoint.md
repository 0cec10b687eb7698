# Under a quota, input takes the room for a checkpoint, and is then refused for good

**Open.**

**How it showed.** In a story, three disks had a limit of 6 MiB that their count of free space did not show. One epoch's
input, which made 2 MiB of state, filled them. Ten minutes after its close, input was still refused. With the same limit
in plain view, the close made room. We have not tried a real quota.

**The cause.** The [room for a checkpoint](../checkpoint-reserve.md) is kept by the free space that `statvfs` reports. A
node learns of any other limit only when a write fails, and by then input has taken that room. Only a checkpoint can
free input.

**No fix has been tried.** To remember where a write failed is too late for the first time. The node would have to ask
the kernel for its user's and group's quotas, which we cannot test, or hold the room in a file, as it does
[for the log](quota-defeats-the-ballast.md). Nothing is lost.

**The test** is `known_bug_a_quota_leaves_no_room_for_the_checkpoint_that_would_free_it`, in the cluster's `space.rs`.
