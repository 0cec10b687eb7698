# A bare majority that has no room for a whole checkpoint takes no input

**Open.**

Seeds 540591 and 700651 with `--tight-disks` still refused input 300 s after their faults had stopped. Nothing is lost,
closed epochs are announced, and `status` warns that [no checkpoint fits](../docs/runbook.md#no-checkpoint-fits). It
ends when the other nodes return, or the disks grow.

**Cause.** A disk keeps room for its share of a checkpoint in a cluster that has all its nodes. At a bare majority the
share is several times that: with four nodes of seven, the whole checkpoint. In 540591 that was 1.1 MB, and the input
which the four had taken meanwhile left 1.0. In 700651, during a resize, it would just have fitted, but for
[what the earlier attempts had left behind](bug-refused-batches-hold-their-room.md), which is fixed. Seeds 820377 and
820856 show it now. Once an attempt has failed, the cluster
[says so and rests](bug-state-outgrows-the-disks-unannounced.md).

**Test.** `known_bug_a_bare_majority_that_has_no_room_for_a_whole_checkpoint_takes_no_input`.

**Tried.** With 80 s between attempts, 700651 recovered after 317 s, and 540591 never. That would also delay the
recovery once the disks have grown, so we did not keep it.

**Why the four cannot do with less.** Assume that any majority must be able to recover all that was acknowledged, that
nodes are removed only by an operator, and that a checkpoint holds the whole state. The next majority may be the three
that were away, and any one of the four. The three have nothing of a checkpoint that was sealed without them, so that
one must hold all of it. With less room than that nothing can be trimmed, and input ends when the disks are full.

**Argued only.** On those assumptions the one cure is to refuse sooner: to keep room for a bare majority's share at all
times. The whole state would then have to fit on one or two disks, however many nodes there are. It would turn a stall
at a bare majority into the same stall with all nodes up, and the test, which asks for input to be taken in both, would
still fail.

**Not tried.** The last assumption is our choice. An incremental checkpoint would need room only for what has changed,
which in the test is next to nothing. And where it is input that takes the room after the nodes have gone, as in 540591,
a disk could keep room for its share among the nodes that are up. That costs nothing while all are.
