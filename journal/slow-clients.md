# When room runs out, the client that keeps the node waiting makes way

**The real machine.** When connections or buffers run out, evict a client that keeps the node waiting, but never from
the older half.

Every resource that a client could hold was bounded, and we took that for a defence. A bound protects the node, but it
gives the resource to whoever is slowest. From outside, 4,100 idle connections with no token made `/healthz` time out,
and eight slow readers of a long feed shut out every other reader.

We then looked for everything else that is held while the node waits for a client, and made tests fail for these too:

- 4,000 half-finished handshakes on the peers' port kept a restarted node out of its cluster for over 30 s.
- Eight stalled uploads had every batch refused until they timed out, 30 s later.
- With 512 file descriptors, 600 connections used up the descriptors long before they reached the bound of 4,096.

Reading showed one more: 17 unread feeds of 30 MiB fill the 512 MiB for replies that are sent whole.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Higher bounds, or shorter timeouts | They change the size of the attack, which is cheap at any size that we can afford. Short timeouts also break slow networks. |
| A quota for each address | Behind a proxy or on loopback, all clients have one address. |
| A least rate for readers | It assumes a speed, and an attacker reads just above it. |
| Spool feeds to disk | It moves the bound onto the disk that the ledger needs. |
| Evict the oldest holder | On a slow network all are slow, each is evicted just before it ends, and none ever finishes. |
| **Evict a holder that keeps the node waiting, but never from the older half** | Chosen. |

One type, `Capacity`, now serves six bounds. It evicts from the address that holds the most, so that a flood mostly
evicts itself, and within that address the holder that the node has waited for longest. Time in which the client waits
for the node does not count against it. Connections that have shown a token have a bound of their own, so strangers
cannot close them. The bounds on connections follow the process's limit on descriptors.

## Measured

One node, a test build, on loopback, on a machine of 32 cores at a load average of about 30. Each was run once.

| Attack | Before | After |
|---|---|---|
| 4,100 silent connections | `/healthz` and `/v1/status` gave no answer in 10 s | 69 ms and 1 ms |
| Two processes open connections as fast as they can for 10 s, from the prober's own address | 4 of 11 probes timed out at 2 s, amid 32,000 connections | All 289 were answered, the slowest in 1.1 s, amid 59,000 |

The older half's protection, and fairness between addresses, are tested only on the type itself.

## What is not defended

A flood of real work still competes with honest work: TLS handshakes, or feeds asked for again and again. A burst of
slow readers can make others queue for 5 s and get `429`. An attacker who came first keeps half of a bound for as long
as it trickles. A holder of a read token who opens over 4,096 connections can close other clients' connections, and
those clients must reconnect.

## A hangup

SIGHUP killed a node, and had already spoilt a run of the checker, which we had put down to a wrong launch. A node now
logs and ignores it, and SIGUSR1 and SIGUSR2 too, which tools send to make a server reopen its log. `up` still ends with
its terminal and takes its nodes with it, since a trial cluster that outlived its window would hold its ports unseen.

## What it taught us

For each bound, ask who decides how long it is held. If the client does, the bound needs a rule for who goes.

## The limits in full

| What | At most | When there is no more |
|---|--:|---|
| Connections that have made a request that their token allows | 4,096 | One of them is closed. |
| Other connections, including those in a TLS handshake | 2,048, in 1/64 of `--memory` | One of them is closed. |
| Unfinished handshakes on the peers' port | 1,024, in as much again | One of them is closed. |
| Bodies on their way in, or waiting for their turn | 256 MiB | A slow upload gets `429`. If none is slow, the new one does. |
| Alerts, and feeds of up to 32 MiB, on their way out | 512 MiB | A slow reader's connection is closed. If none is slow within 5 s, the new request gets `429`. |
| Longer feeds, exports and long evidence | 8 | The same. |
| Requests for paths, hubs, evidence or a ring's links | 4 | Others wait. After 5 s the request gets `429`. |
| Questions that its workers are answering, for look-ups and feeds on any node | 4 to 8 | Others wait, and each kind has its turn. After 5 s the request gets `429`. |
| Questions that wait | 4,096 | The request gets `429`. |
| Answers of one kind on their way to the nodes that asked | 1/32 of `--memory`, up to 128 MiB | Those questions wait. |

A body is *slow* once the node has spent a second in all waiting for its client. The one to go is from the address that
holds the most, and of those the one that the node has waited for longest. The oldest holders, up to half of each limit,
never go, so that some finish however slow the network is. A node that may open fewer than 16,384 files allows
connections in proportion.

A connection that has shown no token counts for 24 KiB and twice the bytes that it has carried, up to 384 KiB. A
handshake on the peers' port counts for 96 KiB. Each port allows them at least 8 MiB.

Reads have threads of their own, so no batch waits for one. When a reader hangs up, or its time runs out, every node
drops the work that it has not begun. A reader's time does not run out while a worker is at work on its question, for up
to ten minutes, and up to 16 questions of that kind from its node wait meanwhile without a `429`.

Even with room to spare, a node drops a connection that has been idle or unread for 30 seconds.
