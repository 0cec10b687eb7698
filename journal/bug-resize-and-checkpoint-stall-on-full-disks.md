# A resize at a bare majority, on nearly full disks, holds up input

**Open.**

Seed 9500591 with `--releases --tight-disks` stood at "copying data (10 blobs left)" and refused input when its 30 s
were up. It was the only such seed of 1,000, and of another 400 with `--resize --tight-disks`. Nothing was lost. We do
not know whether it ends by itself.

**Cause, argued only.** Both the old set of nodes and the new are at a bare majority, so nodes 1 and 2 must each hold
whole copies. They have 4.0 MB each, for 1.65 MB of data and as much again in copies, and end with 36 and 101 kB free.
The checkpoint of 0.5 MB, which would trim the input, was tried twice and never sealed. A disk takes copies into its
reserve if all that remain would fit, and so the copies and the checkpoint may each be taking the room that the other
needs. This is akin to [a bare majority with no room](bug-bare-majority-has-no-room-for-a-checkpoint.md).

**Test.** `known_bug_a_resize_at_a_bare_majority_on_full_disks_can_hold_up_input_for_over_30_s` is that seed. A change
of timing may make it pass without a fix.

**Not tried.** To make no copies while input waits for a checkpoint.
