# A resize at a bare majority, on nearly full disks, holds up input

**Partly fixed.**

Seed 9500591 with `--releases --tight-disks` stood at "copying data (10 blobs left)" and refused input when its 30 s
were up. Nothing was lost. We then set the case up directly, with 2 MiB of state, disks of 5 to 9 MiB and four amounts
of input. In 10 of those 20 runs a batch waited for over 30 s, and in 5 of them still after 100 s.

**Cause.** Both sets of nodes were at a bare majority, so each disk had to hold whole copies, and a whole checkpoint.
The copies took [more than was kept for that](bug-bare-majority-has-no-room-for-a-checkpoint.md), and all of it if they
would all fit. New input then took their room, and neither they nor the checkpoint could end. A refused copy also kept
its fragments on the other disks for 30 s, even when a checkpoint had made it needless, and was never offered again.

**Fix.** While a checkpoint would fit and would trim some input, copies leave its room alone. If they do not fit beside
it, the leader has input wait, so that the checkpoint comes first. That is stored for both sets, and leaves little to
copy. If it fails, copies that all fit may have its room as before, so dead nodes can still be removed. A copy that is
no longer wanted is dropped, and one that was refused is offered again each second. The longest wait in the 20 runs is
15 s.

**Test.** `a_resize_at_a_bare_majority_leaves_room_for_the_checkpoint_that_input_waits_for`, and the seed:
`a_resize_at_a_bare_majority_on_full_disks_does_not_hold_up_input_for_over_30_s`.

**Cost.** On disks that cannot hold both, input waits for one checkpoint at the start of a resize: up to 6 s in runs in
which it had waited for 1 s. If only a disk that the leader does not miss is that tight, such as a new node's,
its copies wait for the next checkpoint that falls due.

**Tried.** The larger reserve alone let the seed pass, but left 12 of the 20 runs over 30 s.

**Still open.** The room that is kept goes by the last checkpoint. With `--releases --resize --tight-disks`, seed
34000400 has none yet, and 34000405 a small one. Both end in the middle of the copies, and no checkpoint fits. That this
is the cause is argued only. The second is
`known_bug_copies_for_a_resize_can_leave_no_room_for_a_checkpoint_that_is_far_larger_than_the_last`.

**Fresh seeds show no gain.** Of 600 with those flags, 1 failed before and 4 after: those two, one on
[slow and full disks](bug-recovery-on-slow-and-full-disks-is-late.md), and one whose
[open epoch outgrew the disks](bug-open-epoch-outgrows-tight-disks.md). Only 34000405 failed in both. We have not shown
that the difference is chance. Of 3,000 with `--tight-disks` alone, 2 failed before and 3 after.
