# The fragments of refused batches keep a tight disk full for a minute

**Fixed.**

Seed 386 with `--tight-disks` waited 29 s for a checkpoint after its faults had stopped, and so missed the 30 s. Five of
another 1,500 seeds took from 33 to 84 s. Nothing was lost, and it ended by itself.

**Cause.** When too few disks take a batch, the others kept their fragments until those expired, a minute later. The
chunks of a checkpoint that did not fit did the same, and each new attempt left more.

**Fix.** A node that is short of room has the log cut the lifetimes of its unclaimed fragments, once they are two ticks
old, to the time of one request: 5 s, or more on slow disks. A writer that is still delivering its blob extends it, as
it does any that is about to expire. So one rule covers writers that have given up, died or been cut off. It is as safe
as any expiry: the log puts the descriptor and the expiry in one order, and a blob that has expired stays expired.

**Test.** `fragments_of_refused_batches_do_not_keep_a_tight_disk_full`, and for the other side,
`disks_that_are_short_of_room_keep_the_fragments_of_a_blob_that_is_still_being_delivered`.

**Cost.** The log has a new action, `Shorten`, which a node proposes at most once a second. While disks are full, a
write whose node hears nothing of the log for 5 s may be refused, where it had a minute.

**Tried.** To rest 70 s between attempts took 8 to 17 s off three of those seeds, and brought none within the 30 s.

**Argued only.** The writer may not simply have them deleted: if its machine has gone back in time, the same attempt may
have succeeded before. To revoke them, as a node does after a restart, would also end writes that are merely slow.
