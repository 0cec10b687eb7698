# Zones, and a number of replicas that can change

**Durability and recovery.** Each zone gets a replica of its own, and no write waits for a zone. No quorum takes notice
of zones.

Real clusters span three availability zones, and ours knew nothing of them. Replicas were made of nodes whose ids were
alike, so the loss of a zone hit every replica, and they merged: 4.0 to 4.3 s on nine local nodes with two replicas.
With three replicas that happened to match the zones, an epoch still took 1.1 to 1.2 s, because a batch needed seven of
the nine holders and was coded again only after a second. With a cap on its `k`, the same loss took 51 to 75 ms.

## Where the zones are kept

| Option | Why not, or why |
|---|---|
| In `cluster.toml` alone | A running node never reads the file again, so a leader would not know the zone of a node that was added later. |
| In the file, with the ledger overriding it | Every reader would merge the two, and leaders with different files would move the workers to and fro. |
| **In the ledger, which the leader seeds from its file** | One source. The leader logs the zones that the ledger lacks before it starts any generation, which also serves a salvaged or restored cluster. |

The number of replicas is in the same section. It is part of the fingerprint by which nodes and folders recognise their
cluster, so the file keeps the first number as `initial_replicas`, as it keeps `initial_nodes`.

## Homes

The plain rule is that a replica is a zone. It would make the state fit on the smallest zone, so removing nodes from one
zone could stop the input, and every forecast of memory would have to know the zones. Homes of equal size avoid that,
but a cluster of 5, 3 and 3 would then have a replica across two zones for the sake of one node.

We took what homes by id already allowed: a home may be as small as three quarters of an even share. Below that it
borrows from the largest. Zones therefore never change how much memory a node needs.

Which nodes share a home depends on the zones alone, and not on who is up or running. So no failure can reshuffle them,
and the planner cannot go round in circles. Only the choice of which replica takes which home follows the members.
Without that, telling a cluster zones that its replicas already had could have swapped them all.

**Homes by id remain,** for clusters without zones. Treating an id modulo the replicas as a zone would have deleted
about 45 lines. But a merged replica would then give up half of its members when it splits, where it now gives up one.

## The cap on `k`

A batch needs `k` and a minority of holders. So `k` is at most the usable nodes outside a zone, less that minority.

| Nodes | `k` | With three zones | Fragments, times the batch |
|--:|--:|--:|--:|
| 3 | 1 | 1 | 3 |
| 9 | 3 | 2 | 4.5, from 3 |
| 128 | 33 | 22 | 5.8, from 3.9 |

Applied blindly, the cap is worst when it is of least use. With one of 128 nodes' zones lost, it would cut `k` from 11
to 2 to guard against a second loss that leaves no majority. So a zone counts only if its loss leaves one, and only if
the fragments at most triple. Checkpoints are not capped: no client waits for them, and they are most of the bytes.

## Relays

Each zone has its own groups of relays, and zones fill the grid column by column. A message between two zones then never
depends on a third. Unit tests check both layouts. We have not timed them on a large cluster.

## Fewer replicas

The planner stops the surplus replicas one at a time, even the last that runs. A heartbeat names the newest generation
that its node has seen. Counting only the replicas that are wanted, that number could fall, and the leader would take
every node for stuck until the next close. So it counts every place that has ever been used.

## The default layouts are unchanged

We meant to choose among 3 to 7 replicas on 128 machines, with
`sim latency --machines 128 --slowdown 2 --noisy --shape ordinary --epochs 12 --weight 1024`. Two replicas of 512
workers took 2.4 s at the median, and three of 168 took 5.0 s, with one seed each. Both fell behind, and nine tenths of
the time was applying. While the job is that dear, smaller replicas only lose, so we ran no more. Repeat this once the
job is cheaper. `init` still gives three hosts 12 workers, with which they cannot grow to 128.

## One topology

Behaviour changed at 16, 24, 32, 48, 128 and 200 nodes, by constants in four crates. `Topology` now names each decision
and holds its number. No number changed. Merging neighbouring ones is a matter for the latency simulator.
