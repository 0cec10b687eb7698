# One export of links took a node past its memory

**Fixed.** Release 0.6 had it. An independent test of the limits of memory found it.

**How it showed.** Three nodes of 768 MiB held 30M links among 100,000 accounts, in 320 MiB each. One export took its
node to 1,067 MiB, and the client then tried the other two. A page of ten links of a hub also gathered all of them,
under the shard's lock.

**Cause.** A part of an export was a page of 65,536 slots, however many links those had. Every read of links copied
whole lists before it applied its limit.

**Fix.** `Past::some_slot_ends` is the only way to read links. It gives about 131,072 ends and a cursor, also within one
list, and also if the links have gone since the epoch. An export sends each as a part, and the other reads fold them in.
The same export takes the node to 361 MiB.

**The cost.** Each piece scans the later journals again, and the hub's table. So a read of a hub makes one such pass for
each 131,072 of its links on a worker. A page of a hub's links still looks at all of them, since they are not kept in
the order of their ids.

**Test.** `an_export_of_links_comes_in_bounded_parts_and_costs_no_more_than_their_number`. `Limits::tiny` draws the size
of a piece, so the random tests compare every read with the oracle across pieces of three ends.
