# Small batches go to the leader, and share a blob

**The real machine.** Forward small batches to the leader, so that any number of producers make 40 blobs a second.

## The problem

On 16 machines of 1 core, 32,000 rows a second from four producers had a median latency of 55 ms. The same rows from 64
producers had 284 ms. A node already grouped the batches that reached it together, but sixteen nodes made sixteen groups
or more.

The cost follows the blobs. Each is two packets and a sync for every node, a share of a log entry, a read by the other
replica, and a round of records among the workers. We had expected the fragments to matter most, but the records are
more. These are counts for each second, on 16 node processes with two replicas:

| | Blobs synced by a node | Log entries | Messages between nodes | Of them, the dataflow's |
|---|--:|--:|--:|--:|
| One producer, 45 batches | 45 | 46 | 17,700 | 13,600 |
| 1,000 producers, before | 284 | 183 | 48,700 | 29,300 |
| Forwarded, a blob every 10 ms | 98 | 99 | 34,600 | 25,000 |
| **Forwarded, a blob every 25 ms** | **39** | **40** | **19,500** | **14,000** |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Each node waits longer for company | At 50 ms, 16 nodes still make 320 blobs a second, and the packets grow with the square of the nodes. |
| Put small batches in the log | It saves a round, but the leader sends each byte to every node, and the state, its snapshots, reads and salvage would all need a second kind of payload. |
| Redirect producers to a few nodes | A plain HTTP client would not follow, and one core would hold every connection. |
| Forward to some other node than the leader | It spreads the load better, but that node's stall would be a new way for every batch to be late. A stalled leader delays them anyway. |
| **Forward to the leader, which makes one blob every 25 ms** | Chosen. |

Forwarding changes no safety rule. The leader reports only where a batch was applied, and names it by a hash of all of
it, so a late or repeated report is still true. On anything else the node stores the batch itself. Since the forwarded
copy may yet apply, a later failure is reported as `unknown`. The ledger's random faults and
`cargo xtask sim cluster --forward` run with every small batch forwarded.

## What we got wrong

- **We first forwarded once an epoch had 64 batches.** A fault test with one producer and one long epoch then failed,
  since its batches no longer came from the node that it had cut off. One producer gains nothing from forwarding, so the
  rule now counts producers.
- **A node stopped forwarding when the leader was 300 ms late.** That turns a busy moment into sixteen times the blobs.
  It now waits 2 s.
- **A new client probed its node after 50 ms.** A thousand that start together are all in their TLS handshakes then, and
  we think that they took each other's delay for failures. A first batch now has a second. With this and the last
  change, the slow start went from five epochs of up to 2.8 s to one of 0.7 s.
- **Letting a group wait for the one before it** left the next one due when a poll ended. The random faults caught that
  at once.

## Measured

Sixteen virtual machines of 1 core, with TLS and two replicas of 32 workers, and the producers on one more of 8 cores.
The load is 32,000 rows an epoch. Each row is one run, with every digest checked. The runs were on four sets of
machines, some of which lost a fifth of their time to other tenants. The runs of 20 epochs had a graph a quarter of the
size.

| Build | Producers | Epochs | Acknowledged, p50 | Latency, p50 / p99 in ms |
|---|---|--:|--:|--:|
| No forwarding | 4 processes | 20 | 55 | 78 / 127 |
| | 64 processes, 11 batches each | 20 | 197 | 298 / 488 |
| Before the redesign | 1,000, taking turns | 20 | 253 | 390 / 2,636 |
| A blob every 10 ms | 4 processes | 20 | 40 | 106 / 137 |
| | 64 processes, 11 batches each | 20 | 100 | 184 / 359 |
| | 1,000, taking turns | 20 | 104 | 225 / 2,808 |
| | 1,000, all at the due instant | 20 | 202 | 441 / 3,186 |
| Every 25 ms, at scale 0.016 | 4 processes | 50 | 32 | 118 / 197 |
| | 1,000, taking turns | 100 | 84 | 191 / 1,034 |
| **As it is now,** at that scale | 64, taking turns | 100 | 37 | **104 / 185** |
| | 64 processes, 11 batches each | 100 | 93 | **167 / 318** |
| | 1,000, taking turns | 100 | 74 | **162 / 581** |

```sh
tidewater bench --to "$NODES" --scale 0.016 --epochs 100 --producers 1000
```

After the run with a p99 of 1,034 ms, we had a busy leader make larger groups, and a client begin with one hedge instead
of four.

**Sixty-four producers that take turns meet the aim of 300 ms at p99. Sixty-four that send eleven batches each just miss
it, and a thousand miss it,** with 7 epochs of 100 over, two of them the first two. From the close on, an epoch takes
about as long as with four producers, so what is left is in the acknowledgements. With a thousand, the leader's one core
was 94% busy, of which 21 points went to other tenants, while two other nodes were 34% and 57% busy. The next things to
try are to collect on a node other than the leader, and to have each node forward several batches in one packet.

## The rules in full

A blob costs every node packets and a sync, and the workers a round of messages, however few rows it holds. So once
eight or more producers are sending, each node [forwards](../crates/ledger/src/forwarding.rs) its batches of up to 16
KiB to the leader, which stores them in one blob every 25 ms, or less often while it is busy. The cluster then makes at
most 40 such blobs a second, however many producers and nodes there are.

At most 2 MiB may wait on the leader. A node stores a batch itself if its share of that is used up, if the leader
changes or declines, or if no word comes in 5 s. The batch's id keeps it from being applied twice.
