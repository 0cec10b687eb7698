# A node's repair never ended under load

**Fixed.**

**How it showed.** It was suspected from the code, and seven tries on real processes had not shown it. In the ledger's
simulated world, eight writers kept sending large batches to nine slow disks. The one that had been wiped rebuilt none
of its ten fragments in 30 s, and so stayed failed for as long as the load lasted.

**The cause.** A rebuilt fragment had to fit in the holder's room for large fragments, and was dropped if it did not.
Writers wait in line for that room, and are invited as soon as any is free, so it never fitted.

**The fix.** Rebuilt fragments have a window of their own, as large as a reader's. Beyond it they are still dropped,
and tried again some seconds later, so repair under such a load is slow but always gets on.

**The test** is `a_disk_is_rebuilt_though_writers_never_leave_any_room_for_large_fragments`, in the ledger's
`slow_links.rs`. With 40 fragments too, the node was whole within 30 s, and without the fix had none after three
minutes. The cluster's simulator does not show the bug: 300 fresh seeds with `--overload` passed both with the fix and
without.

**The cost.** An eighth of the queue's bound and one fragment more may wait for the disk, and writers' fragments for
that node wait behind them.

**A node that went on missing half of the load** still stayed unready: with four of the eight writers unable to reach
it, it lacked 111 to 113 fragments for two minutes. We blamed the room for storing, and had rebuilt fragments wait for
room instead of being dropped. That changed nothing: it rebuilt 3.3 a second, and missed 3.3. A blob that is larger than
the reader's window was fetched alone, at one read of the slow disks each. Background reads and rebuilt fragments now
always have room for two, as writers do. The test is
`a_disk_is_rebuilt_though_it_goes_on_missing_half_of_the_fragments`. A node whose link is too slow to fetch what it
misses still cannot catch up until the load eases.

**What failed.** Room for all that repair works on at once, 8 MiB, is far more than the simulator's small machines give
their writers. One of its seeds then outgrew its bound on memory, and in another a bare majority was late with a
backfill.
