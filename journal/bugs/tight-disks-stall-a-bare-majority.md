# On tight disks, a bare majority refuses input for good though a checkpoint would fit

**Fixed.**

The simulator found two causes once its disks could be nearly full (`--tight-disks`).

**Seed 8: no checkpoint was tried.** The leader guesses that a checkpoint is as large as the input since the last. If
that would not fit, it refuses input while there is still room to remove the dead nodes. But input that waited for this
reason did not count as waiting for a checkpoint, so one of a fifth the size was never tried. It is now, if one like the
last would fit. Nor was one tried with under 1 MiB of room, however small the state; now any room will do.

**Seed 301: each leader resigned before it had started a generation.** Nodes want another leader if input cannot be
stored and they hear a node that the leader does not. A node whose log has hung answers their pings, and no leader's
messages. The leader gave way after 1.25 s, and waited 2.5 s for that node before it would start the generation whose
checkpoint frees the disks. It no longer gives way for that reason while it has a generation to start, nor, after seeds
520162 and 520269, while input waits for closed epochs to be trimmed.

**That fix at first had no limit,** and so made a stall of its own. A leader that reached only a bare majority, one of
them with 100 KiB of room, waited for ever for a checkpoint that did not fit there, while another leader would have
reached a sound majority. It now stays for at most four failure timeouts, so that case takes 11 s, where it took 1.4:
`a_leader_gives_way_if_its_only_majority_has_a_disk_that_is_too_full_for_a_checkpoint`.
[Several such leaders in a row](each-leader-waits-for-a-checkpoint-that-cannot-fit.md) took too long still.

**Test.** `a_bare_majority_that_refuses_input_tries_the_checkpoint_that_it_guessed_would_not_fit`, and
`seeds_that_once_failed_with_tight_disks_pass`. A story for the second cause did not fail without the fix, so only the
seed shows it.

**Cost.** A checkpoint that does not fit after all is tried again for as long as input is refused, though now
[ever more seldom](state-outgrows-the-disks-unannounced.md).
