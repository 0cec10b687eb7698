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
connections cost little. The results are below.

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

## Control traffic and connections, from 125 to 1,000 machines

**From the simulator,** running whole nodes as they ship, without faults. Packets cost no CPU, so these too are counts.
Each machine has 4 workers. An epoch closes every second and takes 40 iterations. About 15 batches a second arrive at
random nodes, and so do two look-ups, of which one reads the whole feed. One checkpoint falls in the 20 seconds
measured. *Control* is all but progress and records: Raft, fragments, reports, pings and look-ups.

Above 128 machines, all of it but pings goes along a row of a grid and down a column, in bundles. A relay that gives no
receipt is gone round, so two machines that can talk directly never depend on a third.
Up to 128, everyone talks to everyone, to save the hop.

| Sent and received | 125 | 250 | 500 | 1,000 | growth |
|---|--:|--:|--:|--:|--:|
| **Machines talked to in 20 s, most** | 124 | 59 | 104 | 122 | **1.0×** |
| The same, median | 124 | 31 | 44 | 62 | 0.5× |
| **Control messages a second, busiest machine** | 1,575 | 1,709 | 2,455 | 3,427 | **2.2×** |
| The same, median | 240 | 208 | 220 | 265 | 1.1× |
| Progress messages a second, busiest machine | 1,161 | 1,563 | 2,006 | 1,625 | 1.4× |
| Control bytes a second, busiest machine | 302,806 | 550,771 | 1,204,025 | 3,148,416 | 10.4× |
| **While the cluster forms: machines talked to, most** | 124 | 58 | 85 | 117 | **0.9×** |
| **While the cluster forms: control messages in all, busiest** | 8,935 | 7,902 | 10,917 | 17,303 | **1.9×** |

Our aim was connections and control messages that grow no faster than √N, which is 2.8×. **That is met, both while a
cluster forms and while it runs.** Starting from 125 flatters us, since that cluster is a full mesh. From 250 to 1,000,
where √N doubles, the four rows in bold grow 2.07, 2.01, 2.02 and 2.19 times. The busiest machine has about 4√N
connections, twice the median's.

What still grows faster:

- **Bytes grow a little faster than N.** Every machine stores a fragment of every blob and applies its descriptor, and
  every worker saves at least one chunk. At 1,000 machines a checkpoint is 4,000 descriptors of about 275 bytes, which
  the leader sends to each of 32 relays: 1.8 of its 3.1 MB a second. Packing them would change the factor and not the
  growth, and at under 2% of what a machine can move we have left it.
- **A shared relay handles two packets for each blob of batches,** and has a connection to each node that takes them
  steadily. Without nodes that have no workers, no relay is shared, and every node handles those packets.
- **Faults cost connections.** Two machines whose two corners are both dead talk directly: a quarter of all pairs, when
  half the machines are lost. When a link is found broken, nodes ping every other, since
  [without that](overlay.md#what-failed) recovery missed its 30 seconds. A badly overloaded cluster ends up
  fully connected for the same reasons.
- **A node added after the cluster formed** stays connected to all, because they may not know its address.

```sh
cargo xtask sim cluster --machines 1000 --seeds 0 --json    # 5 minutes, 9 GB
cargo xtask sim cluster --sparse --seeds 1000               # storms of faults, with small clusters made to use the grid
```

## Faults at 1,000 machines

**From the simulator.** Each run is a [storm of faults](simulating-the-cluster.md) that ends with 499 of the
1,000 machines destroyed, the leader among them. The other 501 then have 30 seconds to finish every stalled epoch,
accept and announce a new batch, and answer a look-up. All five promises are checked.

| Workers | Seeds | Lost the leader | And exactly 499 of 1,000 | Violations | Recovery, median | Recovery, worst |
|--:|--:|--:|--:|--:|--:|--:|
| 100 | 130 (0 to 129) | 130 | **106** | **0** | 8.9 s | 22.8 s |
| 4,000 | 17 (of 0 to 23) | 17 | 14 | 0 | 8.1 s | 15.0 s |

In the other runs the storm had added or removed machines, so they lost about half of another number, from 13 to 1,004.
That is why we ran more than 100. Before the ending, each run waits up to a minute for a leader that can be lost without
leaving too few sound disks. Of the 130, 65 restored a checkpoint and 113 rebuilt fragments.

**With 4,000 workers, seven seeds have no verdict.** We stopped 9, 10, 15, 16 and 17 after 16 to 36 minutes each, still
in their storms, and 22 and 23 for want of memory. So that row leans towards the storms that are cheap to simulate.

The ending in which the 499 stay half alive has not been run at this size since the grid came. At earlier commits it
passed 100 seeds at 140 machines, and 400 at 52.

These runs show that the logic ends, not that real machines would keep up: packets cost nothing in the simulator, and
the job's state is tiny. The first attempt did find [a flood of messages](bugs-found-by-the-simulator.md)
whenever hundreds of nodes started at once.

```sh
# Usually 3 minutes and 4 GB a seed, but up to 30 minutes; with --workers 4000, 16 GB or more. Each thread runs one seed.
RAYON_NUM_THREADS=4 cargo xtask sim cluster --machines 1000 --workers 100 --ending leader-destroyed --await-leader --seeds 130 --unmeasured
```

## What breaks first at 10,000 machines

**This is arithmetic, not measurement.** It takes a packet to cost a machine 80 µs and a machine to move 200 MB a
second, as on our virtual machines, so that one saturates at about 12,000 packets a second. It keeps the load on each
machine as it is at the target: 16,000 changes a second and 320 MB of saved state, which it saves at four chunks of 4
MiB a second. Today's code stops at 1,024 nodes.

| Cost | At 128 | At 10,000 | |
|---|--:|--:|---|
| Chunk and batch descriptors that every machine applies during a checkpoint. Each is about 150 bytes, and a bit for each machine. | 700 a second | 54,000 a second | |
| The bytes in which the leader sends those to each of √N relays | 2 MB a second | 7,500 MB a second | **Saturates near 2,000 machines** |
| Checkpoint fragments that a machine stores. It sends as many, and above 128 relays as many again. | 512 a second, of 70 KB | 40,000 a second, of 900 bytes | |
| Their packets, in bundles 20 ms apart on each link, with about as many for the replies: 200√N | 2,000 a second, unbundled | 20,000 a second | Saturates near 3,600; unbundled, near 750 |
| Batch fragments that a machine stores. Each batch goes to every machine; one machine in eight takes 11 batches a second. | 176 a second | 14,000 a second | Saturates near 4,000, with the replies |
| The leader's CPU for one Raft entry: 0.2 ms at 128 voters, and 5 to 6 at 1,000 | 0.2 ms | 60 ms or more | Two entries lie on the way to a close |
| The leader's control messages: 3,400 a second at 1,000, growing as √N | 1,700 | 11,000 | Saturates near 10,000 |
| Neighbours in the grid, 2√N | 22 | 198 | 16 ms to write once to each, at every hop |
| Levels of the progress tree, and the root's children | 2, 11 | 3, 22 | One more hop each way |

The second row can be checked. In the simulator at 1,000 machines it predicts 1.8 MB a second for the one checkpoint's
descriptors, and the busiest machine's control traffic rose by 1.8 when we added that checkpoint.

So progress tracking, which we feared most, is the last to go. **The first is storage that tells every machine of every
blob,** at about 2,000. That is the price of surviving the loss of *any* minority. Larger chunks would put it off.
Beyond that, a blob would have to go to a random sample of a few hundred machines, which survives any minority only with
high probability, and Raft's voters would have to be such a sample too.

The other limit is not a count. An epoch ends with its slowest machine, and a failure restarts a whole replica. If each
machine fails once a year, 10,000 of them restart it 27 times a day, each time for several seconds.

## What grows with the cluster

Above 128 nodes, messages travel along the rows and columns of a grid, so a node has about 2√N connections. Two nodes
that can talk directly never depend on a third.

| A node's work | How it grows |
|---|---|
| Exchanging records | As the square root of its replica's size |
| Pings | Not at all: a few each second |
| The leader's messages | As √N |
| Storing fragments | With the whole cluster's input, since every node holds a part of every batch |
| Connections after a fault | Up to N. Nodes go round dead relays, and one that suspects a link tries all the others, 96 a second. |

An unused connection is closed within 40 s. A node that was added after the cluster formed stays connected to all,
because they may not know its address. We expect storage to be the first hard limit, at about 2,000 nodes: telling every
node of every blob is the price of surviving the loss of any minority.
