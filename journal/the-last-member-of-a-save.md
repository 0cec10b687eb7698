# The last member of a save

**Durability and recovery.** Let the chain's owner swap a slow member once a spare has fetched its workers, and have
other nodes code the chunks of a member that is late.

## The problem

On [128 real machines](where-the-time-goes.md#ghosts-on-128-machines), a cluster that was 2 s behind refused input. We
read the nodes' counters for the two last runs, second by second.

| | Seed 17432, which mostly kept up | Seed 58611, which did not |
|---|---|---|
| An increment | 7 epochs, 5.7 GB once coded | 7 epochs, 9 GB |
| The median member sent it in | 2 to 3 s, at 60 to 130 MB a second | 2 to 3 s, at 150 to 190 |
| The last member took | 7 to 8 s, at 20 to 55 | 5 to 6 s |
| That member | One machine for minutes on end. Its host took 2.0 of its 4 cores, and 0.3 were idle. | Mostly one, whose workers took 0.9 of a core |
| From a seal to the next chunk | 1 to 2 s | 5 to 6 s, since an epoch took 1.3 s to compute |

The checkpoint is up to two such cycles old. The slow machine was never swapped, since
[the owner stayed put](bugs/moving-the-owner-refused-input.md) whenever a restore would take long, which at this size is
always. With the second seed the job itself was too slow, and no way of saving would have spared input.

**Not all of the 640 bytes a change were saves.** Each swap in another replica fetched the whole chain of 45 GB, for 25
to 40 s, and those bytes travel in the same lane. Saves alone sent about 430.

**The estimate of a replay is not too gloomy.** After the freeze, a replay took 0.75 s for each epoch. Those epochs had
taken about 0.4 s after their closes, and ones behind a backlog count as 1 s. A stall of 22 s had 8 epochs to replay, so
about 19 would have fitted in 30 s. The limit allows about 15 behind a backlog, and
[too many](bugs/replay-is-slower-than-its-estimate.md) when they are on time. We left it alone.

## What we changed

- **An owner with time for a replay, and none for a restore, is moved as a returning node's workers are.** Its new
  members fetch their workers ahead while it goes on saving, the others roll back, and it starts just after a seal. That
  path was there already. In a story it loses its slow member with no full save and no refusal.
- **A member that is late has [delegates](../crates/cluster/src/checkpoint/delegation.rs).** From a quarter of the
  limit, members that have finished code and store its chunks. From three quarters, every node does. That is for 24 to
  128 nodes.
- **Of replicas that restore together, the oldest saves.** It had been the youngest, which restores last. In one
  simulated recovery its cut was given up after 7 s.

## What delegates gain

These are single runs with `--slowdown 2 --noisy --shape ordinary`, and seed 3. They are of
`--machines 48 --replicas 3 --workers 32 --scale 0.5 --weight 128`, which loads each member as 16 are loaded at scale 1.

| Who codes a chunk | Median of 24 epochs, ms | An increment of 6 epochs, s | While input waits, MB a second |
|---|--:|--:|--:|
| Its member | 260 | 11 | 84 |
| Nodes without workers | 276 | 11 | |
| Any node with nothing to save | 298 | 8 | |
| **Members that have finished, and any node in haste** | 272 | 9 | **126** |

With a backlog of 50 epochs, the last row had taken 109 epochs by the time that the first had taken 89. Neither caught
up. In those runs finished members also helped below a quarter of the limit. They no longer do, so a cluster at ease
pays nothing. **None of this has run on real machines.**

## What failed

- **Nodes without workers as the only delegates,** which had been the plan. They are idle because they are the slowest,
  and each chunk also waits for them as holders. Saves were no quicker, and epochs slower.
- **One blob on its way.** A budget goes by round trips, and a delegate adds one, so saves at first took longer. Three
  may now always be on their way.
- **Runs with `--weight 2048`.** A chunk has up to 64 KiB however small it is asked to be, so each stood for tens of
  megabytes, and delegates only lengthened the waits. Judge saving with a weight of 256 or less.

## Losing 16 of 128 is not cured

With 3 replicas of 31, `--weight 256` and seed 4, the survivors went from 14 epochs behind to 6, and then back to 14.
Input waited for 14 s of the first 55, or for 10 s with delegates. Every replica then had a member that lost 50 to 68%
of its time, since few spares were left. The simulator gives such a machine 33 MB a second for all that it sends and
receives, and real ones sent 50 beside their work.
With the second level of middles, it was still 13 epochs behind after 73 s. Smaller replicas, which leave more spares,
have not been tried.

## Not taken

| Option | Verdict |
|---|---|
| Pack several workers' chunks at once | Argued. The slow machine has no idle time, so its epochs would lose what its save gained. |
| Leave history out of increments | Argued. A replay makes only the history of the epochs after the cut, and those are not in it. |
| Fewer images | Argued. They are a third of the bytes, and the chain already takes 12 s to restore. |
