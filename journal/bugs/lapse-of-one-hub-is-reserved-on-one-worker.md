# The lapse of one flagged device's sightings is mostly unreserved

**Fixed** where accounts are spread evenly.

**Found by** an independent test of the memory's reserves.

**How it showed.** A node of 3 GiB with 16 workers took 4.6M sightings of one flagged device. Their lapse peaked at
3,763 MiB, and the node was killed again at its replay.

**Cause.** A hub with the larger id has all its sightings kept by one worker. That worker reserved for parting no more
accounts than it has itself, and the others knew of no lapse.

**Fix.** A worker that keeps more such sightings than it has accounts reserves for the other workers' accounts too, and
for their alerts, up to the number of the hubs' links.

**Cost.** At first that worker's node reserved for the whole cluster's part of the lapse, which
[stopped all input](sightings-of-one-device-stop-all-input.md) on several nodes.

**Test.** `a_lapse_reserves_for_all_of_a_hubs_neighbours_though_one_worker_keeps_their_sightings`.

**What remains.** The keeper takes its own accounts for a sample of each worker's. A ring that fits in one block may lie
wholly on another worker, so in a small graph its lapse is still priced too low:
`known_bug_a_lapse_is_priced_too_low_if_its_accounts_are_all_on_another_worker`.
