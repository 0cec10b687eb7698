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

**What is left.** Disks that are already too full for any checkpoint must still be grown. An independent test of the fix
got there by the promised 300 epochs alone, in three runs of four. The next checkpoint is priced by the last, so none is
tried, though the state has shrunk from over 70 MiB to 6.
`reproductions/open/expired_history_keeps_input_refused_on_tight_disks.py` shows it.

**Test.** `history_is_kept_to_a_part_of_the_room_that_most_disks_have_left`.
