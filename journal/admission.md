# Admit by how long batches take, and let producers find the rate

**The real machine.** Size a node's window by how long batches take, share it fairly, and have producers halve theirs on
`429`.

## The problem

On 16 machines of 1 core with links of 100 Mbit/s, a load of 19M rows had no row acknowledged in 170 s, though the links
could carry it in 40. With disks of 5 MiB/s, the producers gave up after 2M rows. [flow-control](flow-control.md) has
the cluster's share of the blame. Reading the producers' side showed its own:

- A node read and passed on up to 256 MiB of batches, in order of arrival. Over 25 Mbit/s, that is minutes of fragments.
- The Rust client took a node for dead if a probe took 100 ms, which it does on a full link, and copied any batch to
  another node after 10 s. The Python client abandoned any request after 2 s, and ignored `Retry-After`. Each copy was
  coded and sent to every node again.
- Both gave up after 120 s, and the node after 60 s of a body, however well things were going.

`scripts/overload.py` reproduces it with five nodes on one machine. These are rows announced a second, when 500,000 are
offered for a minute. Each is one run on a busy machine. The first column is measured from the instant of the cap. The
last starts 20 s later, and also has the cluster's own flow control and a new algorithm for rings.

| Each node's cap | Before | After |
|---|--:|--:|
| 25 Mbit/s | 1,500, with 7 elections | 48,000 |
| 1 MiB/s of disk | 700, with 4 elections | 25,000, in an early build; 73,000 at 2 MiB/s |
| A fifth of a core | 22,000 | 79,000 to 86,000 |

## What a node takes

Only the last was built; the rest were argued.

| Option | Why not |
|---|---|
| A smaller fixed bound, or a rate limit | Either stands for a speed. What suits 25 Mbit/s starves 10 Gbit/s. |
| Refuse while the oldest unstored batch is over a second old | It lets any burst in whole, since nothing is old yet. |
| Reserve room by `Content-Length` before reading | Then a client that stalls holds the window, and [slow clients](slow-clients.md) shut others out again. |
| Refuse when the bytes ahead of this batch, in fair order, exceed a bound | A large batch always has the most ahead of it, and could be refused for ever. |
| **A window sized by how long batches take, a fair queue before it, and refusal when that queue is a window long** | Chosen. |

The window follows the rule of FAST TCP: over one window's worth, it is scaled by the target over the measured time. It
needs no estimate of a rate, and does not care which resource is slow. A batch counts for at most two fifths of it, so
two of any size overlap, and a small one fits beside them.

A batch that has been read now waits when the job falls behind. Refusing it would throw away an upload on a link that
may be the limit.

## How producers slow down

A refusal before the body saves nothing if the client is already sending it. HTTP's answer is `Expect: 100-continue`,
which nodes honour, but neither client's HTTP library waits for it. Since admission reserves nothing, a separate
question is as good, so the clients ask `/v1/admission`. They do so only after a refusal, because the extra round trip
would otherwise delay every close.

We considered narrowing a producer's window when acknowledgements are slow, as the node does. With batches of 4 MiB on a
slow link, every producer would then be down to one batch, and most nodes' links would sit idle. So only `429` narrows
it.

**We first let a producer have 128 batches on their way.** Four producers then opened about 500 connections, each with
its own probes, and three of three early runs at 25 Mbit/s with 500,000 rows or more on offer had an election. We cut
that to 32, and let calls share what they hear of a node. In three runs of each, side by side, refusals fell from
825–1,065 to 553–651, and announced rows rose from 52,000–54,000 to 55,000–57,000 a second. Neither side had an election
that time, so we have not shown that this was their cause.

## Which resource is the limit

The node knows no capacities, so it measures waiting: for a congestion window, for a sync, or for a core. We gave all
three a threshold of 70%, and a link that was 88% full then went unreported. Its connections take turns, so each was
held back for 16 to 78% of the time. Without a cap it was 1%, and short of CPU at most 18%. The network's threshold is
now 20%, which leaves little margin.

## The benchmark's own mistakes

Measured from the instant of the cap, announced rows were as little as 40% of acknowledged ones. The difference was
twenty or more epochs filling the pipeline, so the script now waits 20 s before it measures. A disk of 1 MiB/s was 96%
busy at any load, since every sync writes whole pages; we use 2 MiB/s, and it is still always busy.

[The results](runs.md#under-overload) miss the aim for disks: the lowest point is 67% of the peak. An earlier
sweep had all its points past capacity within 81% of the highest, and we report the later one, which is of the later
code. Four more runs show what varies:

| Offered, rows a second | 120,000 | 250,000 | 500,000 | 1,200,000 |
|---|--:|--:|--:|--:|
| Checkpoints sent in the minute, MB | 318 | 312 | 238 | 225 |
| Announced, rows a second | 73,000 | 75,000 | 109,000 | 121,000 |

The offered load is a schedule, and the clients' windows hold back what the cluster cannot take. So the plot tests
clients and nodes together. It does not show what a flood of clients that ignore `429` would do.

## The timers that went

| Timer | What does its work now |
|---|---|
| 60 s for a whole body, 5 s for a TLS handshake, and 5 s for reading a refused body | The one timeout of 30 s without progress |
| 5 s in the queue for a parser | The window keeps that queue short |
| 10 s before a batch is copied to another node | It runs only while the node says that it has no input in hand |
| Python's 2 s for a batch's reply | Probes |
| 120 s for a whole request | 120 s without progress |
| A copy of every close that took 100 ms | The budget for hedges |

Three came: the second that a batch should take to store, the second for which one waits to be admitted, and the 30 s
for which a client asks first.

## The rules in full

### What a node admits

[`admission.rs`](../crates/server/src/gateway/admission.rs) has three rules. None assumes a speed.

- **The window** bounds the bytes that the node is storing at once. It shrinks while batches take over a second to
  store, and grows while they take less and others wait. It stays between 1 and 32 MiB, and two batches of any size
  always fit, with room beside them for small ones.
- **The fair queue** holds the batches that have been read and do not fit yet. Each producer gets an equal share of the
  bytes that leave it, so a live producer's small batch passes a backfill.
- **A batch is refused before its body is read** once that queue holds a window's worth, unless its producer has nothing
  waiting and asks for under half of what the others have. It is also refused while the job is far behind, has
  [too much unsaved](../crates/cluster/README.md#a-bound-on-the-replay), or is
  [short of memory or disk space](../docs/runbook.md#input-is-refused). If the cause may pass, the node first waits a
  second for it to. One that has been read is refused if it would itself not fit in memory.

Every cause but the full queue comes from one [verdict](../crates/cluster/src/admission.rs), which the simulator's
clients get too.

| Verdict | When | What the node does with a batch |
|---|---|---|
| `Take` | Nothing is short. | It reads and stores it. |
| `Wait` | The job is behind, or has too much unsaved. Or memory is short only because of what is reserved for input that the workers are computing. | It holds one that it has read. Any other gets `429` after a second. |
| `Refuse` | The disks are full, or the memory that has been measured leaves no room. | It answers `429`. |

A batch that has been read is never refused for being late, and a body is timed out only if it stops for 30 s. A body
that is still arriving takes no part of the window, so [slow clients](slow-clients.md#the-limits-in-full) hold up
no one.

### How a producer finds the rate

The Rust and Python clients follow the same rules, and `replay`, `bench` and the Kafka connector use the Rust client.

| The question | The rule |
|---|---|
| How many batches are on their way? | The oldest 32 at most, those for earlier epochs first. A `429` halves that window, and each window's worth of acknowledgements adds one. In Python the window is the client's, and in Rust each producer's. |
| What follows a `429`? | A pause of `Retry-After` and up to a quarter more, and then the next node. For 30 s the client asks before it uploads 64 KiB or more. |
| When does a batch go to a second node? | When the first fails, ignores a probe, or has said for 10 s that it has no input in hand. Probes are given longer while batches are slow. |
| When is a late batch hedged? | Only by the Rust client, and only while batches usually take under 100 ms. Hedges and prompt retries of large batches come out of a budget: one for every 16 acknowledgements, of which four can be saved up. |
| When does a client give up? | After its `stall_timeout`, 120 s by default, in which no batch was acknowledged and no node said that it was busy; or once attempts that failed have taken that long. |

### When a resource is saturated

A resource is *saturated* on a node when it has been busy for 70% of about the last 5 s. For the network it is 20%,
since connections take turns on a link.

| Resource | It is busy while |
|---|---|
| `network` | Most of the node's connections to its peers have bytes that their congestion windows hold back. |
| `disk` | Fragments are being written and synced. |
| `cpu` | The process has as many threads running, or waiting to run, as it has cores, so a crowded host shows too. Only Linux tells us this. |

Each node tells the leader in its heartbeat, and the leader tells every node. So `status`, the console and each `429`
name the resource and the nodes. Prometheus has `tidewater_saturated`, and
[an alert](../docs/runbook.md#short-of-network-disk-or-cpu). No decision rests on any of these.

### Limits

- Fairness is between producers' names on one node. A client that makes up a name for each batch gets more than its
  share.
- A live producer's batch still waits for the large ones that its node is already storing, and its epoch waits behind
  those that a backfill has filled.
- A client that neither asks first nor sends `Expect: 100-continue` uploads a refused body in vain.
