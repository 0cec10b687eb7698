# The fragments of refused batches keep a tight disk full for a minute

**Open.**

Seed 386 with `--tight-disks` waited 29 s for a checkpoint after its faults had stopped, and so missed the 30 s. Nothing
is lost, and it ends by itself.

**Cause.** When too few disks take a batch, the others keep their fragments until those expire, a minute later. It
matters only if they are much of a disk's spare room.

**Test.** `known_bug_fragments_of_refused_batches_keep_a_tight_disk_full_for_a_minute`.

The chunks of a checkpoint that did not fit do the same, and each new attempt leaves more. Five of 1,500 seeds took from
33 to 84 s for these reasons: 700138, 700609, 700617, 701098 and 701467.

**Tried.** To rest 70 s between attempts, while not even the last checkpoint would fit, took 8 to 17 s off three of
those seeds, and brought none within the 30 s. We undid it.

**Argued only.** The writer may not simply have them deleted: if its machine has gone back in time, the same attempt may
have succeeded before. What is left to try is for a disk that is short of room to revoke its unclaimed fragments through
the log, as a node does after a restart, and then delete them.
