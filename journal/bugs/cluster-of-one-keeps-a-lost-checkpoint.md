# A cluster of one never read the input of the checkpoint that it kept

**Fixed.** It came with [reading the input first](checkpoint-is-given-up-before-its-input-is-read.md).

The only node lost the chunks of a job change's checkpoint, and kept the input. The checkpoint became whole half a
minute later, and was neither sealed nor given up: for 30 s on a real process with 512 MiB, and for 900 s in the
ledger's tests. Input was refused, and nothing was lost.

**Cause.** A read that gets nowhere lends its room in the window, unless too few *other* nodes answer, as when the
reader is cut off. A cluster of one always looked so. With under 2 GiB, its reads of the listed chunks filled the
window, and those of the input never began.

**Fix.** A reader is never cut off from a blob that is coded for one node. The checkpoint is given up in 0.3 s.

**Test.** `a_cluster_of_one_with_little_memory_gives_it_up_too`.

**Cost.** Reads of such a blob now lend their room when its disk is slow or hung, or the reader is cut off. With reads
of 20 s, 119 were under way where 3 had been. Then only the callers' bounds hold: 64 MiB of input, and 16 chunks.
