# A bare majority that has no room for a whole checkpoint takes no input

**Partly fixed.**

Seeds 540591 and 700651 with `--tight-disks` still refused input 300 s after their faults had stopped. Nothing is lost,
closed epochs are announced, and `status` warns that [no checkpoint fits](../../docs/runbook.md#no-checkpoint-fits). It
ends when the other nodes return, or the disks grow.

**Cause.** A disk keeps room for its share of a checkpoint in a cluster that has all its nodes. At a bare majority the
share is several times that: with four nodes of seven, the whole checkpoint. In 540591 that was 1.1 MB, and the input
which the four had taken meanwhile left 1.0. In 700651, during a resize, it would just have fitted, but for
[what the earlier attempts had left behind](refused-batches-hold-their-room.md), which is fixed. Seed 820856
shows it now. Once an attempt has failed, the cluster
[says so and rests](state-outgrows-the-disks-unannounced.md).

**Fix.** The nodes that are left no longer give that room away. No batch may take what a checkpoint up to an eighth
larger than the last needs among the nodes that are up. If the last was coded for more nodes, it frees less than its
successor takes, so the difference is kept too: without it, saving an earlier epoch left no room for the open one. A
disk that has too little already keeps none of this, and takes input as before, since to refuse would gain nothing.

**Cost.** With all nodes up, only a batch that would itself leave too little for a checkpoint like the last is refused.
With some down, an epoch can hold less. These are the MiB that one epoch took on seven nodes with 4 MiB of state. A star
means that input was still refused 20 s after a close that was itself 20 s late.

| Free on each disk | 3 | 5 | 8 | 16 |
|---|--:|--:|--:|--:|
| All up, before and after | 2.1 | 4.5 | 8.1 | 17.8 |
| Six up, before | 2.0* | 4.5 | 8.0 | 17.6 |
| Six up, after | 0.4 | 4.1 | 8.0 | 17.6 |
| Four up, before | 1.3* | 2.8* | 5.0* | 11.0* |
| Four up, after | 1.3* | 0.5* | 0.8 | 8.8 |
| All up, if room were always kept for four | 0 | 0.8 | 2.6 | 8.1 |

So an epoch that used to be taken, once or a few times before all input stopped, may now be refused from the start. We
sent eight epochs to each of 108 clusters of three to seven nodes, with several amounts of room. All were taken by 35
before and by 40 after, and those include the 35. On [slow disks](recovery-on-slow-and-full-disks-is-late.md) input
can wait for longer.

**A second fix** is for a bare majority whose disks cannot hold the whole checkpoint twice. It saves
[increments on tight disks](../increments-on-tight-disks.md), if its changes are small beside the room. Otherwise the
bug is still open: `known_bug_a_bare_majority_with_no_room_for_its_state_or_its_changes_takes_no_input`.

**Test.** `nodes_that_are_left_take_no_input_into_the_room_that_their_checkpoint_needs` and
`one_large_batch_cannot_take_the_room_of_the_checkpoint_that_would_trim_it`. For the second fix,
`a_bare_majority_that_has_no_room_for_a_whole_checkpoint_goes_on_with_increments`.

**Tried.** With 80 s between attempts, 700651 recovered after 317 s, and 540591 never. That would also delay the
recovery once the disks have grown, so we did not keep it.

**Why the four cannot do with less.** Assume that any majority must be able to recover all that was acknowledged, that
nodes are removed only by an operator, and that a checkpoint holds the whole state. The next majority may be the three
that were away, and any one of the four. The three have nothing of a checkpoint that was sealed without them, so that
one must hold all of it. With less room than that nothing can be trimmed, and input ends when the disks are full.

**Tried, too.** On those assumptions the one cure is to refuse sooner: to keep room for a bare majority's share at all
times. The whole state would then have to fit on one or two disks, however many nodes there are. It would turn a stall
at a bare majority into the same stall with all nodes up, as the last row above shows, and the test, which asks for
input to be taken in both, would still fail.

The second fix drops the last of those assumptions.

**What is left is a limit of capacity, and is told beforehand.** While all nodes are up, `status` warns of each disk
that has less room than its share at a bare majority, and says how much that is:
`a_disk_is_warned_of_before_it_stops_input`.

`a_bare_majority_with_less_room_than_was_foretold_refuses_input_until_it_has_that_or_the_others` grants exactly that
much, or brings the others back, and requires 60 more epochs. 

We also left bare majorities of 3, 5, 7 and 8 nodes from 30% to 220% of the foretold room. All went on with 90% to 115%.
Four of seven stopped with 150% and 220%, because a full save then showed the state to be 8.0 MiB, where the chain of
increments had put it at 6.2. The warning rose to that, and granting it ended the refusal. Removing the dead needs room
too, and did not help at 60% or less.
