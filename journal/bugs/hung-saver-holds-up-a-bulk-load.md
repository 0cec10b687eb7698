# A node whose saving threads hung held up a bulk load for good

**Fixed.**

**How it showed.** An independent test of the core froze only the threads that take or code a checkpoint's chunks, on
one node of three. A bulk load was not announced in 120 s. Without a load, no checkpoint was sealed, and input was
refused.

**Causes.** A chunk counted as progressing for as long as it waited to be coded. And a chunk that the workers never gave
counted only in a hurried save, which that of a bulk load is not.

**Fix.** Waiting to be coded is no progress of the save. A chunk that idle workers do not give also counts in a save
that frees room, and ends a bulk load's wait for its checkpoint. Counting it in every urgent save failed a story in
which a save hangs after a long replay.

**Cost.** A node whose background threads get no CPU for 10 to 20 s loses its workers.

**Tests.** `a_member_whose_workers_give_no_chunk_does_not_hold_up_a_bulk_load` and
`nor_does_one_that_never_finishes_coding_a_chunk`.
