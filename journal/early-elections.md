# A quick change of leader

**Durability and recovery.** Followers that measure their leader's gaps can replace it in 0.4 s, with no more needless
elections than today. That is a patch, and not yet in the product.

## The problem

With a replica in each [zone](zones.md), only the loss of the leader still stops a cluster. Its followers wait for a
second, and then up to another for their turn. Requests are refused meanwhile, and on a timer the next close waits a
second more.

## The options

| Option | Verdict |
|---|---|
| Divide the heartbeat and the election timeout by four | It took 0.3 to 0.4 s on local nodes. But some thirty other waits are multiples of those two, and a machine that stalls for 250 ms would lose its office. |
| Pre-votes | We have them. They stop one follower from deposing a leader, but not a leader's own stall from doing so. |
| **Patience that follows measured gaps** | `experiments/early-elections.patch` |

In the patch, a follower waits 300 ms, and three times the most by which a heartbeat has lately been late. It counts its
own late heartbeats too, and excuses its own pauses. Once a majority has run out of patience, it elects another leader.
The ordinary timer runs on beside that, so a failed attempt costs nothing. Until the ordinary timeout, nodes take
requests and count the old leader as reachable, so clients see only a delay.

## In the simulator

`SEEDS=10 cargo test -p tidewater-sim --test outages -- --nocapture` has three zones that are 2 ms apart, and epochs on
a timer. The victims are frozen or cut off for 8 s, and then come back. Cells are the worst of 20 runs, for clients of
the other machines. An epoch's delay is measured from when it should have been announced.

| Nodes | Victims | Today: epoch or look-up, s | With the patch: epoch, ms | Batch | Look-up |
|--:|---|--:|--:|--:|--:|
| 3 | A machine | 0.2 | 160 | 272 | 200 |
| 3 | The leader | About 3, and requests fail | 411 | 435 | 428 |
| 9 | A machine | 0.6 | 20 | 216 | 555 |
| 9 | A zone | 0.2 | 80 | 215 | 200 |
| 9 | The leader | About 3, and requests fail | 371 | 416 | 555 |
| 9 | The leader's zone | About 2, and requests fail | 371 | 522 | 400 |

No request failed with the patch. The same test has every machine stand still for half of the time, in stalls of random
length. Cells are the elections in ten runs of a minute, and **are the same with and without the patch.**

| Mean stall, ms | 5 | 20 | 50 | 100 |
|---|--:|--:|--:|--:|
| 3 nodes | 0 | 0 | 4 | 25 |
| 9 nodes | 0 | 0 | 6 | 15 |

The first stalls raise the patience to the old timeout, so such machines get no quick elections either. We have not
looked into what causes today's elections under the longer stalls.

## On local nodes, with the patch

`scripts/outages.py --scale 0.001` ran both sizes at once, on four cores of a machine whose load was twice its cores or
more. Digests were checked at the end of each round, and were right, though the last round of three nodes may have been
stopped before that. Cells are each run's worst epoch in ms, as the producer saw it. **These runs miss the target.**

| Nodes | Victims | Frozen | Cut off |
|--:|---|--:|--:|
| 3 | A machine | 66, 68, 68, 2,936 | 65, 67, 142, 1,179 |
| 3 | The leader | 336, 461, 955, 996 | 978, 1,416, 1,468, 2,116 |
| 9 | A machine | 190, 225, 14,115 | 210, 606, 3,141 |
| 9 | The leader | 490, 821, 29,022 | 432, 941, 27,375 |
| 9 | The leader's zone | 419, 432, 19,852 | 1,719, 2,514, 3,126 |

In the first two rounds, no look-up took over 0.7 s, and the misses were all with the leader cut off. We suspect batches
that wait at a node which still answers probes. In the later rounds both clusters became slow, and the larger fell up to
29 s behind, with look-ups of up to 8.5 s. We do not know whether the cause was other work on those cores, or a backlog
of the cluster's own. Earlier runs found [a bug in the client](bugs/both-streams-on-one-node.md).

## What remains

- Three stories in `guesses.rs` fail with the patch, one of them a `known_bug_` that no longer panics. They lose the
  leader as it closes an epoch. We have not looked into them, nor finished the other fault tests with the patch.
- The Rust client hedges batches only out of a small budget, and look-ups not at all. So a request can wait for over a
  second at a node that is cut off.
- The Python client waits 2 s for a silent node, and 3 s for a silent stream.
- Clusters of over 128 nodes are left out, since a pre-vote there takes hundreds of new connections.
