# A state that grows faster than its input outgrows the disks, with no warning

**Fixed.**

A graph that grew in small, closed epochs was taken until its next checkpoint, of 11.4 MB, no longer fitted in 7.8 MB.
Input was then refused until the disks grew. Nothing is lost. But `status` advised a close, which does not help, and did
not warn that no checkpoint fits. The workers started afresh every 21 s to try again, and a node whose disk was replaced
by one of the same size never became ready.

**Cause.** The room that is kept, and the warning, both go by the last checkpoint and the input since. A job may make
more state than that, and a checkpoint that failed for want of room taught the leader nothing.

**Fix.** The leader notes how much room a failed checkpoint had. Until there is a quarter more:

- `status` warns without a break, and producers are told that a close will not help and that the disks must grow;
- the workers start afresh after 15 s, and then after four times as long each time, up to an hour, but sooner if there
  is [a little more room, which lasts](room-that-swings-restarts-the-workers.md);
- if a majority of the disks are whole, batches are rebuilt into the room that another keeps, until it is as full as
  those that would make a majority with it.

Closed epochs are announced and look-ups answered all the while. With more room, the next attempt comes within 8 s.

**Two flaws of that fix.** At first a disk was rebuilt until it was as full as any majority, which might include itself.
One checkpoint that failed for a passing reason then had a small disk follow its own room down to nothing, and a bare
majority refused input for good. And room that grew by under a sixteenth went unused for up to an hour, though it was
enough. The tests are `a_checkpoint_that_fails_for_a_passing_reason_does_not_cost_a_small_disk_its_reserve` and
`a_checkpoint_that_only_just_did_not_fit_is_repeated_once_there_is_a_little_more_room`.

At first any room beyond the last attempt's brought the next. A file of 4 KiB that came and went then had the workers
start afresh 31 times in ten minutes, and look-ups wait for each replay. The test is
`room_that_only_wavers_does_not_have_the_workers_start_afresh_without_end`.

**Test.** `a_cluster_whose_state_has_outgrown_the_disks_says_so_and_rests_until_they_grow`,
`a_checkpoint_that_did_not_fit_is_repeated_as_soon_as_there_is_more_room` and
`a_disk_is_rebuilt_though_no_checkpoint_fits_on_any`. For the second fix,
`a_disk_is_rebuilt_while_no_checkpoint_fits_and_no_majority_is_whole`.

**Cost.** The leader's news has a new reason to refuse input, and a heartbeat says whether its node is whole. A
checkpoint that fails twice for a passing reason, while input waits and no epoch closes, is repeated after a minute, and
not after 15 s. A new leader learns afresh, so it warns only after an attempt of its own.

**The limit** was half of the room, because the last checkpoint could be deleted only once the next was whole.
With [increments on tight disks](../increments-on-tight-disks.md) it is over four fifths:
`a_state_can_grow_to_four_fifths_of_the_disks_through_failures_and_is_then_told_why_it_cannot`. Nothing can remove it,
since a job can make its state as large as it likes.

**A second fix** is for the replaced disk that was not rebuilt while no other majority was whole. We had tried to have
it follow the whole disks alone. A passing shortage on one of those then cost it its reserve, as in the first flaw
above. Now such a repair takes the room of a checkpoint that has failed, but only if all of it fits. The small disk of
that flaw can never finish, so it keeps its reserve.
