# A bare majority that has no room for a whole checkpoint takes no input

**Open.**

Seeds 540591 and 700651 with `--tight-disks` still refused input 300 s after their faults had stopped. Nothing is lost,
closed epochs are announced, and `status` warns that [no checkpoint fits](../docs/runbook.md#no-checkpoint-fits). It
ends when the other nodes return, or the disks grow.

**Cause.** A disk keeps room for its share of a checkpoint in a cluster that has all its nodes. At a bare majority the
share is several times that: with four nodes of seven, the whole checkpoint. In 540591 that was 1.1 MB, and the input
which the four had taken meanwhile left 1.0. In 700651, during a resize, it would just have fitted, but for
[what the earlier attempts had left behind](bug-refused-batches-hold-their-room.md).

**Test.** `known_bug_a_bare_majority_that_has_no_room_for_a_whole_checkpoint_takes_no_input`.

**Tried.** With 80 s between attempts, 700651 recovered after 317 s, and 540591 never. That would also delay the
recovery once the disks have grown, so we did not keep it.

**Argued only.** To keep room for a bare majority's share at all times would prevent it, but a large cluster could then
use only a small part of its disks.
