# One grid for all control traffic

**Durability and recovery.** Above 128 nodes, bundle all control traffic over one grid, and go round a relay that gives
no receipt.

Above 128 nodes, every control message goes along a row and down a column, in bundles, and round any relay that gives no
receipt.

## The problem

Raft's appends, small fragments and reports each had relays of their own, and the leader's packets grew only as √N. Our
first measurement left out checkpoints, and so flattered us. With one checkpoint in 20 epochs, in the simulator:

| Machines | 125 | 250 | 500 | 1,000 |
|---|--:|--:|--:|--:|
| Machines talked to, by the *median* machine | 124 | 249 | 499 | 999 |
| Its control messages a second | 243 | 336 | 541 | 935 |

Every writer of a chunk, every reader of a blob, every look-up of the whole feed, every candidate and every starting
node wrote to all the others. On real processes, an idle cluster of 250 used 2.9 cores, of which 2.2 were the
transport's threads, keeping 31,000 connections alive.

## The options

1. **Give each of them a relay of its own,** as we had done three times. Each needs its own way round a dead relay, and
   the next feature would bring the problem back. Not built.
2. **Route by the leader's view of who is alive.** It costs no receipts, but there is no such view during an election or
   a start, which is when it matters. Not built.
3. **One layer under all of them, with a receipt for each hop.** The ledger and the rest address whom they like, and do
   not know that it is there.

We took the third ([`overlay/`](../crates/cluster/src/overlay/mod.rs)). A sender whose relay is silent for 0.3 s goes
straight to the receiver. A relay whose way on is silent returns the letter, and the sender does the same. So whoever
could talk before still can, and the argument for "any majority" is unchanged.

The ledger's own relays stay, since they send an entry once for a whole column. They and the reports now take their rows
and columns from the same `Grid`. The engine's grid has the same shape but is laid over seats, so it shares those
connections while every node has a seat, and adds its own after a failure.

Nothing is relayed this way up to 128 nodes. A hop costs 1.2 ms and relaying doubles a checkpoint's bytes, while 127
connections cost little. [docs/scaling.md](../docs/scaling.md) has the result.

## What failed

**Going round relays that had not been started.** A forming cluster is full of silent relays, so the busiest of 250
still talked to 245 as it formed. Now a node that has yet to join does not insist, but for one message in half a second.
That made it 76.

**Letting any message be that one.** At 1,000 machines the busiest still talked to 381 as they formed, where the median
talked to 63. We listed the first packet between each pair. The busiest was node 0, which calls every founder, and 310
of its connections were answers that had been their senders' one stray. Forbidding answers to stray was our first cure,
and it failed: nodes also call back whoever has called them, and those calls strayed instead. Now nothing strays to a
node that has written in the last half second ([since deleted](forming.md)). That took away the only way round a broken
link on the way back to node 0, so a newcomer's two corners take turns.

| Machines talked to while the cluster forms, by the busiest | 125 | 250 | 500 | 1,000 |
|---|--:|--:|--:|--:|
| Any message may stray | 124 | 78 | 137 | 381 |
| No answer strays | 124 | 83 | 141 | not run |
| **Nothing strays to a node that has just written** | 124 | 63 | 77 | 102 |

A node that waits for the others to be started still strays twice a second, so a long wait costs connections in step
with its length, though not with the cluster's size.

**Pinging only neighbours when a link is found broken.** This was the last cost that grows as N, so we tried without it.
In each run here, just under half of the machines stay half alive:

| Whom a node pings at the first sign | 36 machines, 300 seeds: recovery p99 | 52 machines, 400 seeds: p99 | Missed 30 s |
|---|--:|--:|--:|
| Everyone, once | 12.6 s | 13.9 s | 0 |
| Its row and column | 18.3 s | 22.4 s | 1 |

Each generation has another grid, and finds broken links that the last did not use. We kept the promise and the cost.
Pinging only neighbours when *reads* stall did no harm (12.1 and 14.0 s), and that is the case which an ordinary failure
sets off.

## What 250 processes on one machine found

We expected some busy loop. There was none: what swamps the machine is a checkpoint, which is 250,000 fragments however
small the state. The simulator cannot show what followed, since its packets cost nothing. In each case a remedy for loss
was applied to lateness, and added load. The machine was busy with other work throughout, so these are single runs and
not comparisons of speed.

| What we saw | Why | Now |
|---|---|---|
| One node of 140 sent 3.2 GB, in urgent messages of 400 KB | A late request is repeated five times a second, and the leader logged every copy. Raft also resends up to 1 MB whenever a late follower answers a heartbeat. | The leader logs a request once, and spaces resends by their size. We did not see it again. |
| One node held 21 MB of fragments for a checkpoint of 34 MB | Late holders were written off after a second, and chunks coded again for the few that were left. | A chunk waits 5 s for them. The node then held 1 MB. |
| No majority for a minute, with every node connected to every other | We believe that every relay seemed silent at once, so letters went twice and everyone pinged everyone. | Each neighbour that proves to have been only late buys the rest 150 ms, and the ping of all waits. |
| 165 MB a process, and a sixth of the CPU spent zeroing pages | The allocator's huge pages | The script turns them off: 43 MB. |

The first two could happen at any size. Two loops over all nodes also showed in the simulator's profile at 1,000: one
for each descriptor applied, and one for each message that a starting node gets. Both are now cheap.

These were all the runs of `scripts/many-nodes.sh 250 1000 81` along the way, on 32 cores, latest first. The first row
had the quietest machine as well as the latest code, so it did not show that the cures worked.
[Three later runs](runs.md#250-real-processes), on only 20 cores, all caught up.

| Code | Load average before | All ready in | Digests checked, wrong | Latency before the kill | From the kill to the stalled epoch | Latency after |
|---|--:|--:|--:|---|--:|---|
| `8f6df2f` | 17 | 5 s | 40, 0 | 97 to 139 ms; 883 ms in one epoch | 5 s | 53 to 87 ms; 808 ms in one epoch |
| `a962dae` | 22 | 4 s | 40, 0 | Up to 66 s | 5 s | Never caught up |
| `a962dae` | 39 | 7 s | 40, 0 | Up to 14 s | 16 s | Never caught up |
| With the grid, before any cure for overload | 39 | 7 s | | No majority for two minutes; gave up | | |
| `6d5c387`, before the grid | | 14 s | 40, 0 | 5 to 10 s | About 25 s | Never caught up |
