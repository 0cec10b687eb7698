# Each neighbour of a hub takes over a kilobyte to solve, and brings a node close to its budget

**Fixed.**

**Found by** repeating `acknowledged_rows_take_a_node_past_its_memory.py` on a busy machine.

**How it showed.** Its peak was anywhere from 281 to 493 MiB of 512, though reserves aim at 410. The high peaks came
with releasing a hub of 400,000 links, and with cutting a flagged one.

**Cause.** A sampled heap profile showed four tables that grew with the number of accounts. These are MiB on a node with
200,000 of them.

| Table | MiB | Why | Fix |
|---|--:|---|---|
| Cached summaries | 81 | Only those of accounts that split off were bounded. | A crowded block caches no tiny segment. |
| The forest | 72 | Every node had room for totals and children. It was kept until the next close, and so passed for state. | A hub's neighbours have neither, and it is freed as the next epoch begins. |
| Plans made ahead | 66 | Their bound counted probes, and a hub's neighbour sends none. | It counts plans too. |
| Shares of alerts | 90 | Each had a B-tree of one entry, and all were made in one step. | Each has a list, and they leave a step at a time. |

**Fix.** With those four, these are the MiB that one epoch added to a node's live allocations, in one run each. Five
runs of the script peaked at 280 to 416 MiB.

| Epoch | Before | After |
|---|--:|--:|
| Releasing a flagged hub of 400,000 links | 329 | 131 |
| Cutting it | 233 | 153 |
| 600,000 sightings lapse | 160 | 70 |

**Cost.** Solving reads a set's totals through one more index. Beyond 4,096 entries in a block, a segment of under 32
vertices and ends is summed again when needed. We did not time either.

**Test.** `lone_accounts_that_all_gain_a_link_are_not_all_cached`,
`a_hubs_neighbours_take_little_room_and_none_once_they_are_solved`,
`only_so_many_of_a_hubs_new_neighbours_are_planned_ahead` and
`a_share_takes_room_for_its_old_rings_and_not_for_its_segments`.
