# Epochs waited for reads of the cold file

**Fixed.** Release 0.6 had it. An independent test of the fraud job found it.

**How it showed.** With 4 ms for each read, about 90 epochs of one row took over 300 ms, some time after many text ids
had been unlinked. Input was also refused for 34 s during a save.

**Cause.** A worker read each sparse page of texts as its epoch began. A save read cold values one by one, with their
state locked, and a change during a save read the old value too.

**Fix.** `ColdStorage::fetch` reads on one of 16 threads, and a sweep takes up the pages that have come. A state that
says `with_cold_values` only clones them under its lock, and a save then reads many side by side. All four such states
say so. In the same run the worst of 620 epochs took 46 ms.

**What still waits.** An id that takes over the code of another, which needs a collision of their hashes, reads the
other's text. And no watch notices a read that hangs.

**Tests.** `sparse_pages_are_emptied_without_a_wait_for_the_disk` and
`cold_values_are_saved_as_they_were_at_the_cut_with_no_read_but_those_ahead`.
