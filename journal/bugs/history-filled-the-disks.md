# History filled the disks, and input stayed refused after it had expired

**Partly fixed.**

**Found by** an independent test of the limits of memory and disk.

**How it showed.** Nodes of 4 GiB on disks of 256 MiB took short sightings among ever new text ids. What `keep` held
took the checkpoint from 17 to 111 MiB in 30 s. Input was refused, and in some runs no checkpoint ever fitted again.

**Cause.** History gave way only to a shortage of memory, though it is in every checkpoint.

**Fix.** While the disks have room for under four more checkpoints, the leader tells the nodes that each kind of
history may have a quarter of that room. It goes by a majority's disks, so one full disk costs no history. A history of
under a sixteenth of the checkpoint is left alone. The test's load is now taken for all of its 45 s, where 0.6 refused
it after 21, and the checkpoint stays near 32 MiB.

**A second find.** An independent test of that fix filled the disks by the promised 300 epochs alone, in three runs of
four. Input stayed refused though the state had shrunk from over 70 MiB to 6. We first blamed the guess at the next
checkpoint's size. That was half of it: increments had also left each disk with 1 MiB of room, so no guess would have
helped.

**A second fix** has two parts. Input leaves an eighth of the checkpoint's size free, beside the room for an increment.
And while input waits for room, a full save is tried every 150 epochs, even with no input to trim. That starts no
generation. In a story with five sizes of disk, a state that shrank to a tenth or less was saved in all ten runs, 6 to
18 epochs after it expired, with a try every 20. Before, it never was. All six runs of the script passed. Three of them
had filled the disks, and their checkpoints fell from 76 MiB or more to 6 or less.

**Cost.** A state that grows by small increments is refused sooner: at 85 to 90% of the room in that story, where it
had reached 93 to 97%. While the disks refuse input, a save that fails fills them for a moment every 150 epochs.

**What failed.** The first tries were all given up before their close, by the rule that withdraws a full save if only an
increment is expected to fit. Then their failures counted as any others do, which kept putting off the restart that an
increment needed. One story stopped at half of the room for that. A try now comes only if nothing else is due, and its
failure is not counted.

**What is left.** A state that shrinks only to a third does not fit in that eighth, and nor does the increment that
lists what it has lost: `known_bug_a_state_that_has_filled_the_disks_and_shrinks_to_a_third_cannot_be_saved`. To keep a
third free would stop a state at three quarters of the disks, where it now reaches over four fifths. Disks that an
earlier release has filled have no such room.

**Tests.** `history_is_kept_to_a_part_of_the_room_that_most_disks_have_left`,
`input_is_taken_again_once_the_history_that_filled_the_disks_has_expired`, and
`reproductions/fixed/expired_history_keeps_input_refused_on_tight_disks.py`.
