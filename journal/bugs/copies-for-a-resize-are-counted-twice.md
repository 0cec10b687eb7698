# A resize on tight disks never ends, though all its copies would fit

**Fixed.**

Five nodes had 1,200 KiB free each, and a resize to seven needed 950 KiB on each. It still had 22 blobs to copy after
two minutes. Nothing was lost. A new layout of chunks changed their sizes a little, and an existing test then met this.

**Cause.** A disk takes a copy only if it has room for all the copies that remain. A copy remains until it has
committed, so a fragment that the disk already held was counted both as room taken and as room needed. Each disk took a
different few fragments and refused the rest, and no copy reached enough disks. Writers then coded their copies for
fewer disks, which tripled their size.

**Fix.** A disk subtracts the fragments of uncommitted copies that it holds from the room that it asks for. With each of
eight amounts of room from 1,100 to 1,450 KiB, the resize now ends within 37 s, of which 30 s are a wait for a
checkpoint. Before, three of them had not ended after 100 s.

**Tried.** We first blamed the coarser coding, and made writers wait until the same disks had been full for 3 s. That
cured two of the three, so we undid it.

**Test.** `a_halted_job_does_not_hold_up_a_resize_whose_copies_need_the_room_of_its_checkpoint`.
