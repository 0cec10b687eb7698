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

## What remains

- The Rust client hedges batches and closes, but not look-ups. One at a node that is cut off waits for over a second.
- Its two streams of announcements are half the list apart, which on 6 or 12 nodes that are dealt in turn is the same
  zone.
- The Python client waits 2 s for a silent node, and 3 s for a silent stream.
- Clusters of over 128 nodes are left out, since a pre-vote there takes hundreds of new connections.
