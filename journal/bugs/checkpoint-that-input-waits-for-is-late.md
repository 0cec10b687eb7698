# On full disks, the checkpoint that input waits for is itself kept waiting

**Fixed.**

With `--tight-disks`, input was refused for over 30 s though the checkpoint would have fitted. Once
[the fragments of refused batches](refused-batches-hold-their-room.md) were out of the way, 7 seeds of 3,000 still
failed. Nothing was lost.

**Cause.** That checkpoint was background work like any other, with waits of up to a minute.

| Seed | It waited for | Now, while the leader refuses input for room |
|---|---|---|
| 810665 | Another replica, before it was sealed | It waits 2 s for one. |
| 811615 | A member that reached too few disks, for 20 s | That member makes way after 10 s. |
| 811720 | Its budget to grow from 64 KiB, at 23 s a commit | It is urgent, and its budget starts at 1 MiB. |
| 810936 | A chunk that one disk of a bare majority had refused. The writer hoped for the dead nodes for 30 s. | A chunk that is getting nowhere is offered again each second, on any disks. |
| 820701 | A close. The earlier cut named nodes that were being removed, so the ledger refused it. | Their workers move at once. |

**Test.** `a_checkpoint_that_input_waits_for_does_not_wait_for_a_replica_that_is_behind`,
`a_chunk_that_a_disk_of_a_bare_majority_refused_is_stored_once_that_has_room`,
`input_that_waits_for_room_does_not_wait_for_the_workers_to_leave_nodes_that_are_being_removed`, and
`seeds_whose_checkpoints_were_once_late_on_tight_disks_pass`. Only the seeds show the second and the third row.

**Cost.** While input is refused for room, saving may slow epochs and look-ups, and a replica that is over 2 s behind
starts again from the new checkpoint.

**What is left.** Of the same 3,000 seeds, 6 failed before any of these fixes, and 1 after. Of 6,000 others, 5 fail. In
820377 and 820856 [a bare majority has no room](bare-majority-has-no-room-for-a-checkpoint.md), and in 830707
[the open epoch has outgrown the disks](open-epoch-outgrows-tight-disks.md). In 812821, 831421 and 841475
[every sync takes seconds, and a producer has run ahead](recovery-on-slow-and-full-disks-is-late.md).
