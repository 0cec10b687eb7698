# A resize at a bare majority, on nearly full disks, holds up input

**Fixed.**

Seed 9500591 with `--releases --tight-disks` stood at "copying data (10 blobs left)" and refused input when its 30 s
were up. Nothing was lost. We then set the case up directly, with 2 MiB of state, disks of 5 to 9 MiB and four amounts
of input. In 10 of those 20 runs a batch waited for over 30 s, and in 5 of them still after 100 s.

**Cause.** Both sets of nodes were at a bare majority, so each disk had to hold whole copies, and a whole checkpoint.
The copies took [more than was kept for that](bare-majority-has-no-room-for-a-checkpoint.md), and all of it if they
would all fit. New input then took their room, and neither they nor the checkpoint could end. A refused copy also kept
its fragments on the other disks for 30 s, even when a checkpoint had made it needless, and was never offered again.

**Fix.** While a checkpoint would fit and would trim some input, copies leave its room alone. If they do not fit beside
it, the leader has input wait, so that the checkpoint comes first. That is stored for both sets, and leaves little to
copy. If it fails, copies that all fit may have its room as before, so dead nodes can still be removed. A copy that is
no longer wanted is dropped, and one that was refused is offered again each second. The longest wait in the 20 runs is
15 s.

**Test.** `a_resize_at_a_bare_majority_leaves_room_for_the_checkpoint_that_input_waits_for`, and the seed:
`a_resize_at_a_bare_majority_on_full_disks_does_not_hold_up_input_for_over_30_s`. The seed now passes even if no room is
kept for the checkpoint, so only the first guards that.

**Cost.** On disks that cannot hold both, input waits for one checkpoint at the start of a resize: up to 6 s in runs in
which it had waited for 1 s.

At first the copies gave way whether or not a checkpoint was coming. The leader goes by the voters' disks, so if only
the new nodes' were tight, none came, and the resize of an idle cluster never ended. Copies now give way only for their
first 3 s, and while the leader has input wait. Such a resize takes 9 to 14 s, where it took 5 before they gave way at
all. The test is `an_idle_cluster_moves_to_new_nodes_whose_disks_have_room_for_little_more_than_the_copies`.

That still left a halted job. The leader had input wait, no checkpoint came, and a resize that had taken 2 to 7 s never
ended. So copies also stop giving way once input has waited for 30 s with nothing more being saved, and such a resize
takes that much longer. The test is
`a_halted_job_does_not_hold_up_a_resize_whose_copies_need_the_room_of_its_checkpoint`.

**Tried.** The larger reserve alone let the seed pass, but left 12 of the 20 runs over 30 s.

**A second fix.** The room that was kept went by the last checkpoint. Copies now also leave room for as much as the
input, coded as a checkpoint is during the change, and the leader plans a checkpoint if they do not fit. With
`--releases --resize --tight-disks`, seed 34000400 had none yet, and 34000405 a small one. Both ended in the middle of
the copies, and no checkpoint fitted. The tests are `copies_for_a_resize_leave_room_for_the_first_checkpoint` and
`copies_for_a_resize_leave_room_for_a_checkpoint_that_is_far_larger_than_the_last`. Both set the case up directly, since
the second seed soon went another way. Neither is new: of 36 variants of the first, 5 stalled before the fix, and 4 of
those after.

**Tried, too.** Before the first checkpoint, input waited and no copy was stored unless all would fit. That cured two of
those four, and stalled two others, so we undid it.

**Fresh seeds show no clear change.** Of 600 with those flags, 1 failed before and 4 after: those two, 34000348 on
[slow and full disks](recovery-on-slow-and-full-disks-is-late.md), and 34000451, whose
[open epoch outgrew the disks](open-epoch-outgrows-tight-disks.md). The three that had passed go another way within
17 s, long before they stall. Of 1,000 more on seven machines, none failed before or after, and of 1,000 on four, 3
failed before and none after. Of 3,000 with `--tight-disks` alone, 2 failed before and 3 after. The third is on slow
disks too.
