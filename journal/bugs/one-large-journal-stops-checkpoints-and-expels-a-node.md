# One large journal stopped checkpoints, and a sound node was expelled

**Fixed.**

**How it showed.** After 12.5M changes to one ring, no checkpoint was sealed again, and the leader blamed a node's disk.

**The cause.** A value of a keyed state is never split between chunks, three nodes store a chunk as whole copies, and
the transport dropped any message of over 256 MiB.

**The fix,** its tests and its cost are those of [the large step](epoch-never-ends-after-one-large-step.md). The
same load now seals a checkpoint of 315 MB in its first generation. A value of over 4 GB fails the job, with a message.
