# The lapse of one flagged device's sightings is mostly unreserved

**Fixed.**

**Found by** an independent test of the memory's reserves.

**How it showed.** A node of 3 GiB with 16 workers took 4.6M sightings of one flagged device. Their lapse peaked at
3,763 MiB, and the node was killed again at its replay.

**Cause.** A hub with the larger id has all its sightings kept by one worker. That worker reserved for parting no more
accounts than it has itself, and the others knew of no lapse.

**First fix.** The keeper reserved for the other workers' accounts too. That
[stopped all input](sightings-of-one-device-stop-all-input.md) on several nodes. It also missed a ring that lay wholly
on another worker, and hubs that other nodes kept.

**Fix.** [Every worker prices its share of the cluster's sightings](../reserving-for-a-lapse.md).

**Cost.** Two messages for each worker in an epoch.

**Test.** `every_node_reserves_its_share_of_the_lapse_of_large_devices`.
