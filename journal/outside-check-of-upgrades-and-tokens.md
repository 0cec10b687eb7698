# An outside check of hubs, freed ids, tokens, upgrades and large clusters

**Measuring and testing.** In 43 runs with about 250 faults, no acknowledged batch was lost, no answer was wrong, no
secret leaked and no job failed. The last 14 runs were on 99a5f20d. The check used only the documents and the program.

Clusters had 3 to 135 nodes, which were killed, frozen, cut off, wiped and upgraded. Clocks jumped, and nodes failed
during restores. Leaders of 51 to 135 nodes died with closes that only a minority had heard. Hubs changed in small
batches across several epochs, or lost every link at once. Text ids went and returned, some with colliding codes.
Tokens were revoked amid faults, and Kafka ran through restores. The new checks of records caught planted errors.

## Findings

- **A rolling upgrade from cb717658 to 67fa3172 stopped all input** for the 180 s that we waited. The builds connected,
  but could not decode each other's messages. Status gave no warning. From 67fa3172 to 99a5f20d it worked, as did a full
  upgrade from edfac79.
- **A second `tidewater.local(folder)` ends the first cluster** on that folder, also at 99a5f20d.
- **Three of four runs with archive gaps stalled on their 300 MiB disks.** They met documented refusals, twice with
  checkpoints of 140 to 155 MB for 80,000 accounts. Those two seeds also stalled cb717658. Restores around a gap were
  therefore checked only at cb717658.
- Two recoveries above 128 nodes took 46 s, at load averages of 350 to 480 on 32 cores. At loads near 90, the slowest
  took 7.5 s.
- A wrong guess seems to be logged as "it fell behind another replica's checkpoint". That appeared at 51 nodes, and
  never at 47. It was not tried again after cb717658.

## Mistakes of the check

One check guessed a field's name. One producer let later epochs' batches hold up earlier ones, which the documents
forbid. No second reader has checked the corrections.

## Not checked

Speed, delays during rolling restarts, the memory of freed ids, a rolling upgrade with differing digests, tokens after
`salvage` or `grow`, power loss, drifting monotonic clocks, Kafka's TLS, other jobs, and anything near the target's
size.
