# An open epoch that takes half of the disks, with the last checkpoint, never completes

**Partly fixed.**

With 54 MiB of room on each of three nodes, a checkpoint of 22 MB and epochs of 7 MB, `bench` stalled at epoch 2 until
that was closed by force. Every closed epoch had been saved. Nothing is lost, and `status` says what to do.

**Cause.** The other half is kept for the next checkpoint, which may be as large as the last and all input since. Only
that checkpoint can trim the input, and it needs the close, which the producer holds back until its input is in.

**Fix.** A batch that names the open epoch can never be taken, since there is no room before the close, and it is too
late after. It now gets `413`, which says what to do, so `bench` and `replay` end instead of waiting for ever. That
takes 90 s of refusals, which outlasts the fragments that were never committed. It is not said while a node is away, or
if the node's disk has no room at all, which is the mark of another program.

At first two passing refusals, 100 s apart, were enough. The count now begins again after 30 s without one:
`two_passing_refusals_that_are_far_apart_do_not_show_that_an_epoch_has_outgrown_the_disks`.

**Still open.** The epoch does not complete. A batch that names no epoch waits, since anyone's close would let it in.

**Test.** `a_batch_for_an_epoch_that_has_outgrown_the_disks_is_refused_for_good_until_they_grow` and the next story, and
for what is open, `reproductions/open/open_epoch_outgrows_tight_disks.py`.

**Cost.** An operator who grows the disks after those 90 s must run the producer again.

**Argued only.** Keeping less room would let the disks fill so that no checkpoint fits, and then not even a close would
help. Closing the epoch by ourselves would split what its producer meant as one. The cure is a checkpoint inside an
epoch, which the engine cannot take. Even that would help only a job that can reduce its input before the close. If the
job may need every row until then, and no acknowledged row may be lost, some epoch is too large for any disks.

**Tried: less room for an increment.** A disk already keeps only 15 times the input, if that is less than a full save.

| What a disk keeps | The script takes, of 30 batches | Resizes that stall, of 60 |
|---|--:|--:|
| As now | 13 | 14 |
| Twice the input, in place of 15 times | | 0 |
| A thousandth of what it does now | 24 | |

So no reserve lets the script pass: its epoch is larger than the disks. Twice the input cures the resizes, whose input
changes nothing. But it is only a lower guess, and the main job has made up to eleven times its input. If an increment
does not fit, not even a close helps. Two stories of tight disks also failed with it, one because a state stopped at two
thirds of the room. We did not keep it: [the patch](../../experiments/less-room-for-increments.patch) has it, with the
60 resizes. A safe rule needs the workers to say how much has changed so far.

**The stalls during resizes are this bug.** We ran
`a_resize_at_a_bare_majority_leaves_room_for_the_checkpoint_that_input_waits_for` with 60 random timings, and 14 stalled
for good, all on disks of 5 MiB. So that story passes by its timing. We traced two. The resize had ended, and all closed
epochs were saved. The three nodes of five that were up each had 2.0 to 2.4 MiB free, and kept nearly all of it for a
whole copy of the state. So the open epoch could not have its 512 KiB, and its producer never closed it. No `413` is
given, since nodes are away. [The stall of seed 820701](../running-ahead.md) was recorded with the same figures, but we
did not run it again. `known_bug_a_bare_majority_refuses_the_rest_of_an_epoch_whose_increment_would_fit` shows the case
with no resize.

**Told beforehand.** `status` warns once a disk's room is under twice what it keeps, with both figures and what to do:
`a_disk_is_warned_of_before_it_stops_input`.
