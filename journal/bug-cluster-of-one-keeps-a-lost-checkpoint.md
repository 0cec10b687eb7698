# A cluster of one never reads the input of the checkpoint that it keeps

**Open.** It is a cost of [reading the input first](bug-checkpoint-is-given-up-before-its-input-is-read.md), which mends
a loss of data.

The only node lost the chunks of a job change's checkpoint, and kept the input. The checkpoint became whole half a
minute later, and was neither sealed nor given up: for 30 s on a real process with 512 MiB, and for 900 s in the
ledger's tests. Input was refused, and nothing was lost. In those tests, a restart ended it.

**Cause.** A read that gets nowhere lends its room in the window, unless too few *other* nodes answer, as when the
reader is cut off. A cluster of one always looks so. The leader never ends its reads of the first 8 MiB that are listed.
Those of the rest add up to 8 MiB more, and the window is a 128th of the memory. Once they fill it, the reads of the
input never begin. With 2 GiB there was room. Clusters of 2 to 17 nodes went on, even at a bare majority.

**What would mend it.** `Reader::advance` should not count a reader as cut off if the blob is coded for one node. On
trial, that had the checkpoint given up in 0.3 s. It came too late to be reviewed.

**Test.** `known_bug_a_cluster_of_one_with_little_memory_keeps_it_though_its_input_is_sound`.
