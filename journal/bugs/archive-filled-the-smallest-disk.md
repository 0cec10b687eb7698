# An outage of the store filled the smallest disk

**Fixed.**

An independent test of backups gave one node of three a small disk. It filled with input that was kept for the store,
and the node counted as failed.

**Cause.** Only the keeper looked at its disk.

**Fix.** Every node gives the copying up once that takes more of its disk than is free. A node whose disk is full
already leaves it to the keeper, or it would end every backup until it was mended.

**Cost.** The smallest disk decides when an outage leaves a gap.

**Tests.** None yet. The finder's script passes.
