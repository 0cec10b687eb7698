# From the last batch to the close, on 128 machines

**Durability and recovery.** Linger for company, relay, and send the close along with the last batch.

Waiting a moment for company, relaying over a grid, and sending the close along with the last batch cut the ledger's
share of the latency in simulation from 90 ms, at 40 µs a packet, to 26 ms at 60 µs.

## The problem

An epoch's last batch leaves at the instant the epoch is due. Before any worker may finish, its fragments must be
synced, its descriptor committed, the close committed, and every node told. With five processes on one busy machine that
took 6 ms. But on our cluster a hop costs 1.2 ms and a packet 45 to 80 µs at each end, and each of those steps was a
packet to every node and back.

`cargo bench -p tidewater-ledger` runs the real ledgers on a simulated network with those costs. Sixteen producers send
ten batches a second. "Saving" adds checkpoint chunks from every node. **All figures below are from that model**, which
ignores bandwidth and the dataflow's own traffic. They are medians, from the last batch until every node knows of the
close.

## First: stop wasting entries (40 µs a packet)

Our first rule was the textbook one: propose at once if nothing is in flight. It is the worst case for producers that
act together. The first descriptor leaves alone, and the other fifteen wait a whole round behind it; the sixteen votes
to close then do the same. And a checkpoint's chunks kept an entry in flight all the time.

So a command now lingers for about as long as the leader needs to send one entry. Chunks, and votes that are not the
last, wait up to a heartbeat. A commit is announced at once only to those who wait for it.

| Nodes | Saving | Before | After | Leader's packets sent a second |
|---:|---|---:|---:|---|
| 16 | no | 27 ms | 24 ms | 1,035 → 929 |
| 64 | no | 50 | 29 | 2,750 → 1,706 |
| 64 | yes | 48 | 35 | 11,460 → 2,776 |
| 128 | no | 90 | 46 | 4,963 → 3,114 |
| 128 | yes | 129 | 82 | 12,514 → 5,831 |

## Then: fewer packets, and one commit less (60 µs a packet)

**Relays.** The sender hands a bundle to one node in each of about √n groups, which passes it on and gathers the
replies. Only first attempts are relayed; anything resent goes directly, so a dead relay costs time and nothing else.

**Early votes.** `close?after=links/P/11` counts once the epoch holds 11 of P's batches, so it can leave with the last
one, and the entry that carries the last descriptor also closes the epoch. We first thought of a flag on the last batch,
but batches overtake each other and are retried; a count does not care.

| Nodes | Neither | Early votes | Relays | Both | Leader's packets a second, without → with relays |
|---:|---:|---:|---:|---:|---|
| 32 | 27 ms | 23 | 38 | 28 | 1,002 → 648 |
| 64 | 35 | 27 | 35 | 30 | 1,706 → 556 |
| 128 | 71 | 92 | 36 | 32 | 3,297 → 692 |
| 128, saving | 105 | 93 | 62 | 49 | 5,723 → 1,944 |
| 256 | 1,399 | 1,199 | 39 | 27 | 19,101 → 988 |

We had expected relays to spare the leader and gain little time, since they add two hops to each round. That is so up to
64 nodes. At 256, direct sending does not keep up at all. Relays start at 49 nodes, as the leader is also running
workers.

Early votes alone made 128 nodes *slower*. It seems that the last vote leaves as an entry of its own, and the leader is
busy with its replies when the descriptors come.

With both, 128 nodes were slower than 256, which pointed at the linger: at 1.3 ms, some descriptors still missed the
entry.

| Linger at 128 nodes | One entry in flight | Two |
|---|---:|---:|
| 0.4 ms | | 33 ms |
| 1.3 ms | 32 | 31 |
| 2.6 ms | 25 | 25 |
| 4.0 ms | **26** (44 while saving) | 26 |

Overlapping entries buys nothing, so only a close may. We took 4 ms, which costs one more and leaves room for real
jitter.

## Not tried

Putting the last, small batch in the log itself would skip the fragments' round. But even the last 5 ms of rows are 170
kB, which the leader would have to send to every relay: about 14 ms.
