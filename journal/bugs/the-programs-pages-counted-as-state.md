# The program's own pages counted as the job's state

**Fixed.**

**How it showed.** `a_tiny_node_closes_and_replays_several_large_batches_well_within_its_budget` had its third batch
refused for good, once the node had grown by about 2 MiB. The forecast was 155 MiB, and had been 152.

**Cause.** The forecast takes all growth of the process since its start for the workers', and multiplies that for the
close. But 5 to 12 MiB of it are pages of the program's file, which are mapped as its code first runs.

**Fix.** Those pages count once, as part of the empty process.

**Test.** That one, unchanged.
