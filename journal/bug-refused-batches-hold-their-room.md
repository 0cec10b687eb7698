# The fragments of refused batches keep a tight disk full for a minute

**Open.**

Seed 386 with `--tight-disks` waited 29 s for a checkpoint after its faults had stopped, and so missed the 30 s. Nothing
is lost, and it ends by itself.

**Cause.** When too few disks take a batch, the others keep their fragments until those expire, a minute later. It
matters only if they are much of a disk's spare room.

**Test.** `known_bug_fragments_of_refused_batches_keep_a_tight_disk_full_for_a_minute`.

**Argued only.** The writer may not simply have them deleted: if its machine has gone back in time, the same attempt may
have succeeded before. What is left to try is for a disk that is short of room to revoke its unclaimed fragments through
the log, as a node does after a restart, and then delete them.
