# Flow control from the writer to the disk

**Durability and recovery.** Pace senders by what receivers have finished, probe behind the data, and give up only what
has stalled.

Senders keep a window of unfinished bytes, send again only what a probe finds lost, and give up only what has stopped
progressing. A load that never finished on links of 100 Mbit/s now takes about as long as its bytes need.
[journal/flow-control.md](#the-rules-in-full) has the rules as they stand.

## The problem

These runs were on 16 virtual machines of 1 core and 4 GiB, with TLS, 4 workers each and two replicas, loading
`payments`-like rows at scale 0.016 from four producers. No machine failed.

| Conditions | The load | Fragments queued | Largest node | Raft terms |
|---|---|--:|--:|--:|
| None | 31 s | 1.8 GB | 0.5 GiB | 1 |
| Links of 250 Mbit/s | 49 s | 9.7 GB | 0.9 GiB | 2 |
| Links of 100 Mbit/s | **No row acknowledged in 170 s** | 93 GB | 3.0 GiB | 41 |
| Disks of 5 MiB/s | **2M rows, then the producers gave up** | 57 GB | 1.2 GiB | 1 |

The same showed on one machine, with nine nodes sharing a loopback of 400 Mbit/s. Reading the code gave a chain in which
each link was a remedy for loss, applied to lateness:

1. A fragment was given the time that it would take at 10 MB/s. The writer then asked whether it had arrived.
2. That question was small, so it overtook the fragment. The answer was no, and the fragment was sent again.
3. Holders that were late were doubted, and the blob was coded afresh for fewer. With too few left, it was sent *whole*
   to every node.
4. At its deadline the write failed, but its bytes stayed in the transport's queues. The client sent the batch to
   another node.
5. Each connection could have a megabyte in the network, ahead of its heartbeats, so leaders and connections were given
   up too.

We had [patched](slow-recoveries.md) parts of this [several times](slow-disks.md), each time with a longer or cleverer
timer.

## The options

The hard question is how a writer can tell a fragment that is queued from one that is lost. A fragment of 16 MiB can
rightly take a minute. The first three options were argued, not built.

| Option | Verdict |
|---|---|
| Measure the speed, and keep the timers | A queue's length depends on what every other node is sending, so the estimate is wrong just when it matters. |
| Cut fragments into acknowledged pieces in the ledger | Progress becomes visible, but this is TCP written a second time, with copies on the control thread and more packets. |
| Have holders pull fragments in ranges | The best cure for many senders to one receiver. It costs a round trip, and a holder must keep what it is serving. We use its first step, an offer, for very large fragments only. |
| **Ask behind the data** | The probe shares the fragment's lane, so "I lack it" can only mean loss. A ping in the fast lane shows that the holder and its disk are alive. A write that is on time sends exactly the packets that it did before. |

The records' exchange had always worked in the last way, and had never collapsed.

## One machine, step by step

Nine nodes and their producer share a loopback of 400 Mbit/s, and load 10M rows. Other work kept the machine's load
average between 15 and 85, so trust the bytes more than the seconds. One run each.

```sh
scripts/shaped-load.py --nodes 9 --mbit 400 -- --scale 0.01 --epochs 3
```

| Build | The load | Batches' fragments | Terms | Connections lost |
|---|---|--:|--:|--:|
| Before, with no cap | 4 s | 0.46 GB | 1 | 0 |
| Before | 1.2M rows, and the producer gave up at 120 s | 10.1 GB | 15 | 814 |
| Windows, probes and congestion windows | 8.5M rows at 75 s | 2.9 GB | 5 | 260 |
| With admission, and clients that wait for a batch that is progressing | **58 s** | 0.46 GB | 1 | 0 |
| With all that follows, and the second algorithm for rings | **50 s** | 0.46 GB | 1 | 0 |

The last run moved 2.3 GB between nodes, which needs 46 s. All answers were checked.

**We had expected the third row to be the cure.** The nodes' own queues were short, but the old client had a dozen or
more uploads of 4 MB open, and kept repeating them. They held the shaper's queue full, and it dropped 27% of all
packets. No window of ours helps against traffic that is not ours. That taught us two things: flow control has to begin
at the producer, and a full queue *loses* packets as well as delaying them. TCP then backs off, and no byte at all
arrives for seconds.

## Busy is not dead

The plan was to count any bytes received as a sign of life. The transport does so, but it is no use for elections.
During TCP's back-off there are no bytes. And a leader that has restarted as a follower still sends bytes, which would
put off the election for ever. So there are three rules.

- **Congestion windows share a floor.** Each lane of each connection used to be allowed 512 KiB whatever the delay: 15
  MB for a node of 16, or 5 s at 25 Mbit/s. A small fixed floor would cripple a lone distant peer, so the floor is now
  256 KiB for each lane of the whole node. The [simulator](finite-resources.md) showed even that to be too much on links
  of 3 to 6 Mbit/s, so it too gives way when echoes take 200 ms.
- **Slack.** The leader measures the gaps in its followers' answers, and what the median follower shows stretches every
  node's timeouts. A minority cannot move a median, so on a healthy cluster failures are noticed as soon as before. The
  price is up to 4 s more for a failure during congestion.
- **A connection gets 8 s, not 2, after another has come back from a gap.** We first gave the transport the leader's
  slack. On real links of 25 Mbit/s the nodes still lost 29 connections, while the uploads were going on. Those
  overflowed the queues of a few nodes at a time, which a median does not see. So the transport judges by its own node,
  and uploads get a receive buffer of a fixed size.

The second case on one machine is 128 nodes with two replicas on 7 cores, loading 20M rows from four producers. Other
work shared those cores.

```sh
taskset -c 0-6 scripts/shaped-load.py --nodes 128 --workers 128 --replicas 2 --producers 4 -- --scale 0.02 --epochs 3
```

| Build | The load | All nodes' memory | Terms | Generations |
|---|---|--:|--:|--:|
| Before | Not finished at 69 s | 32 GiB, and growing | | |
| Flow control and slack, with the old rules for stragglers | Every row acknowledged; stopped at 75 s | 17 GiB | 15 | 14 |
| With [the new rule](straggler-rule.md), and the second algorithm | 223 s | 14 GiB | 3 | 1 |
| A later build | **181 s** | 14 GiB | 2 | 1 |

It finishes, with right answers and no lost connection, but **not without an election.** We did not find out whether
those were timeouts or resignations.

## Real machines

The same 16 machines as at the top, and a seventeenth of 4 cores with four producers. The load is 16.3M rows, and ends
when its epoch is saved and announced. Every answer was checked and right. One run each. The machines' tunnels use their
one core, and their speeds vary.

```sh
tidewater init cluster --hosts "$HOSTS" --workers 32 --replicas 2 --epoch-every manual
scripts/machine-bench.py cluster --hosts "$HOSTS" --index I --parts 4 --epochs 100 --data DIR --out DIR -- --scale 0.016
```

We aimed for a time within 31 s plus twice what the cap needs for the uncapped run's bytes (0.38 GB sent by the average
node, and 92 MiB written), for at most 1.5 times its bytes and memory, and for no election or new generation.

| Conditions | The load | Aim | Sent in all | Largest node | Elections | New generations | Connections lost |
|---|--:|--:|--:|--:|--:|--:|--:|
| None | 34 s | | 6.09 GB | 0.38 GiB | 0 | 0 | 0 |
| Links of 250 Mbit/s | 41 s | 55 s | 6.10 GB | 0.38 GiB | 0 | 0 | 0 |
| Links of 100 Mbit/s | 62 s | 92 s | 6.15 GB | 0.36 GiB | 0 | 0 | 0 |
| Links of 25 Mbit/s | 256 s | 275 s | 6.58 GB | 0.49 GiB | 0 | **2** | **3** |
| Disks of 5 MiB/s | 41 s | 68 s | 6.09 GB | 0.37 GiB | 0 | 0 | 0 |
| 100 Mbit/s, and 7 nodes killed after about 12 s, with the leader | 79 s | To finish | 5.06 GB | 0.37 GiB | 1 | | |

**At 25 Mbit/s we missed.** In the first 40 s, while uploads were arriving, three connections were silent for long
enough to be replaced. The leader also gave up one sound node, and took it back 7 s later, which restarted one of the
two replicas twice. We take the cause to be TCP's back-off on single connections, which the slack's median cannot see,
but did not capture the packets. Two things that might cure it are untried: having a node read only as many bodies at
once as its link carries, and stretching the leader's timeout for a node that is taking uploads.
The second has [since been done](bugs/shared-load-causes-an-election-or-a-generation.md#a-generation-for-uploads).

After the load at 100 Mbit/s, and a pause of 3 s, 100 epochs with their checkpoints had a p50 of 260 ms, a **p99 of 294
ms** and a worst of 299. Before, the worst had been 546. That meets 300 ms with nothing to spare, and the five epochs
with no cap had a p50 of 134.

An earlier build, with the first algorithm for rings and before the last two changes for lost packets, ran on another 16
machines:

| Conditions | The load | Sent in all | Largest node | Elections | New generations | Connections lost |
|---|--:|--:|--:|--:|--:|--:|
| None, before flow control | 39 s | 6.75 GB | 0.36 GiB | 0 | 1 | 0 |
| None | 31 s | 5.60 GB | 0.34 GiB | 0 | 0 | 0 |
| Links of 100 Mbit/s | 61 s | 6.74 GB | 0.45 GiB | 0 | 0 | 0 |
| Links of 25 Mbit/s | 249 s | 7.72 GB | 0.48 GiB | 0 | 0 | 29 |
| Disks of 5 MiB/s | 37 s | 5.58 GB | 0.31 GiB | 0 | 0 | 0 |
| 100 Mbit/s, and 7 nodes killed | 78 s | 5.51 GB | 0.48 GiB | 0 | | |

Its 60 epochs at 100 Mbit/s had a p50 of 134 ms and a worst of 222. We have not separated how much of the rise to 260 is
due to the algorithm, the machines and the later changes. Nothing here was run on 250 machines.

## The timers that went

| Timer | In its place |
|---|---|
| 10 MB/s, for when to ask after a fragment or a fetch | A probe, whose timing costs a small packet and nothing else |
| 4 ms a node, for a holder's queue of checkpoints | The same figure now only limits how often nodes probe. |
| A batch's deadline of 5 s plus its bytes, and a chunk's of 30 s | The same times, but without progress |
| A holder's silence for 1 s plus its bytes, and 10 s of doubt after it | A ping, and the holder's word on its disk |
| The most nodes reachable in the last 5 s, for chunks | The same rule as for batches, with a longer timeout |
| Rounds of fetches of up to 4 s, each asking more holders | Probes, and a budget for hedges |
| A rebuild's deadline, and a copy's, both from 10 MB/s | Whether the read or the write is progressing |
| 20 MB/s for resending entries, 1 MB/s for a fetched log, and 2 s for a snapshot | One pause that doubles while the peer stands still |

A fragment's lifetime stayed, as a safety rule. It can now be extended through the log.

**This did not leave less code,** as we had hoped. `blobs/` grew from 2,000 lines to 3,200. The timers were a line or
two each. Queues that can be withdrawn, and knowing why a holder is late, are state that the old code did not keep at
all.

## What else went wrong

- Our first reader probed once for each late fetch, and an old test counted 963 packets where it allows 280. Probes are
  now one for each holder.
- Repair put off a fragment while the disk was busy with it, meaning a write. The scrub's reads counted too, and came in
  step with repair's retries, so some fragments were never rebuilt. Old tests caught that.
- A read that kept asking holders which had nothing looked like progress, and never gave up its place.
- We let one fragment of any size exceed its window, and told ourselves that a holder would seldom have to drop any. The
  simulator found holders with small memory budgets doing so. A large fragment is now offered first.
- The small test over a slow network failed twice in its first 11 runs. The one failure whose logs we kept was the
  test's own: it counted generations from when the nodes were ready, which can be before the first begins. It now allows
  exactly one in all. It also counted bytes in the middle of the load's checkpoint, and now waits for that to end.

## The rules in full

A *writer* is a node that stores a blob, a *reader* is one that reads it back, and a *holder* is any node in its role of
keeping one fragment. No rule below assumes the speed of a link or a disk.

```text
 writer                          transport                         holder
 send queue for each holder ─▶ lane ─▶ congestion window ─▶ TCP ─▶ disk ─▶ sync
     ▲                                        ▲                │             │
     │                                        └───── echo ─────┘             │
     └──────────────────────── "stored": frees the window ───────────────────┘
```

### Senders are paced by what receivers have finished

A writer keeps only a window of bytes in flight to each holder, and a holder's sync is what frees it. So the slower of
the link and the disk sets the pace. The other fragments wait in the writer's
[send queues](../crates/ledger/src/blobs/write/send_queues.rs), from which they can still be withdrawn. A
[reader](../crates/ledger/src/blobs/read/reader.rs) likewise fetches a window of blobs at a time, in the order in which
they were asked for. Batches and checkpoints have separate windows. A fragment that is too large for all writers to send
one at once is first offered, and goes when its holder [invites](../crates/ledger/src/blobs/store/invitations.rs) it.

A write does not wait for the slowest quarter of the holders. Their fragments are delivered afterwards, and the writer
tells those holders so, since rebuilding a fragment means fetching its whole blob. Only a holder that falls too far
behind is left to rebuild.

### Lateness is never cured by more work

| The question | The rule |
|---|---|
| When is a fragment sent again? | When a *probe* finds it missing. The probe travels in the same lane, behind the fragment, so it cannot arrive while the fragment is still queued. |
| Does that hold [on the grid](overlay.md#what-grows-with-the-cluster)? | Fragments and probes keep to a relay until it has been silent for 0.4 s longer than control messages allow, and 3 s more if its link was backed up. They return to it once that has drained. A node with a poor link is given nothing to relay. |
| When is a fetch answered again? | When it is a new one. A holder ignores a copy of any of the last 1,024. |
| When has a holder *stalled*? | When it has not answered a ping for a second, or says that its disk has finished nothing for a second, or has lost its fragments four times running. Pings overtake fragments. The second is stretched by what is usual just now, and is five for a checkpoint. |
| When is a blob coded afresh, for fewer holders? | Only when those that have confirmed it and those that have not stalled are too few for this coding, and enough for another. |
| When does a write fail? | When too many holders refuse it, or after 5 s in which too few were working on it (30 s for a checkpoint). Its fragments then leave the queues. A write that is progressing has no deadline. |
| When does a reader ask another holder? | When one lacks the fragment or has stalled. A holder that is merely behind the others is *hedged* from a budget: 4 MiB, and an eighth of the bytes that arrive. |
| When is a look-up asked again? | After a pause that doubles, but not while its answer is coming in. Nor does it give up on a member while any long answer is coming from there. |
| When are log entries or a snapshot sent again? | After a pause that doubles for as long as the follower stays where it was. |

Holders sweep a fragment whose descriptor has not committed within a minute, which is a
[safety rule](../crates/ledger/README.md#how-data-is-stored). A writer that is still delivering a blob after half of
that time [extends its lifetime](../crates/ledger/src/state/lifetimes.rs) through the log.

### Telling a busy node from a dead one

Each connection has four lanes. In order of urgency they carry control messages such as votes and pings, records and
progress, the fragments of batches, and checkpoints and repair. A more urgent lane overtakes the others, but only until
the bytes have left the process. Five more rules deal with the queues of the kernel and the network.

- **Each lane but the first has a [congestion window](../crates/server/src/transport/window.rs).** The peer echoes marks
  in the stream, and the window shrinks while echoes show a queue of over 30 ms, or 8 ms for checkpoints. Either limit
  is at least 0.5 ms for each connection that is sending, or a hundred connections would each be left with tiny packets.
  A node's connections share a least window, which they lose too if echoes take 200 ms. Clients' uploads are held to a
  fixed receive buffer for the same reason.
- **A connection is replaced only after [silence](../crates/server/src/transport/silence.rs),** which bytes of any kind
  end. That takes about 2 s, or 8 s if one of the node's connections has lately come back from a gap, as they do when a
  full queue drops packets.
- **The leader measures the gaps in its followers' answers.** What most of them have lately shown gives a
  [*slack*](../crates/ledger/src/raft/congestion.rs) of up to 4 s, which every node adds to the election timeout, and to
  its waits for holders and for the members of a generation. It fades only once most gaps are short again. On a healthy
  cluster the slack is zero, whatever a minority does.
- **Bytes that arrive excuse a silence.** The transport says when a link is *backed up*: an echo, or one stretch of
  bytes, has taken over 200 ms. The leader then counts that follower's gap before it has ended, and a follower waits for
  that leader up to 4 s longer. The wait is as short as ever once the bytes stop. No read or write rests on it.
- **A node says when producers' batches fill its link.** It must go on sending heartbeats, but has four times as long to
  keep up with the ledger. Pings that it misses do not count for 10 s, nor while bytes still cross that link. If it is
  the leader, that goes for every node.

### The bounds

`Q` is a sixteenth of a node's memory budget, and from 16 to 256 MiB. The
[memory forecast](../docs/runbook.md#short-of-memory) measures the whole process, and so includes these.

| Queue | Bytes | When it is full |
|---|--:|---|
| Batches that a node is storing | `Q` | The batch is refused. Admission keeps far below this. |
| Batches that have been coded | Six groups. A group's fragments come to at most `Q / 4`, unless it is one batch. | The next waits. |
| Fragments in flight, to all holders together | `Q / 8` for batches and as much for checkpoints, and one more fragment for each holder | The next waits. |
| Fragments for slow holders, after their write is over | `Q / 4`, or one fragment for each | The oldest is dropped, and its holder rebuilds it. |
| Blobs being read | `Q / 8` for batches and as much for checkpoints, and one more blob | The next waits. |
| Recent batches, kept for feeding | `Q / 4`, and what the first row leaves free | The oldest is dropped. |
| Blobs of batches that are read ahead of the workers | 64 MiB, and one more | The next waits. |
| Blobs of batches that are fed, and [held](readiness.md#data-that-cannot-be-read) in case they are lost | 16 MiB, and one more | The member feeds no more until the rest of its replica has caught up. |
| Log entries on their way to a follower that is far behind | One message of 1 MiB, or less so that one for each node comes to 128 MiB. A snapshot is shared by all who need it. | The next waits for its sync. |
| Messages waiting in one lane of one connection | 256 MiB, and one more message of any length | The message is dropped and counted, and its sender tries again. |
| Messages waiting for the control thread | `Q`, and one more message of any length | The same. |
| Fragments waiting for the disk | `Q`, and `Q / 8` and one more fragment for those that repair has rebuilt | Windows and invitations keep it from filling, unless the disk hangs. The fragment is then dropped. |

The transport's lanes hold what those windows let through. They share each fragment's bytes with its writer, and copy
none. On the grid a bundle is a copy, and a relay also holds what its neighbours' windows let through.

No message is too long to be delivered. A receiver sets memory aside as the bytes come, and at most 1 MiB on the word of
a header. What one step of a worker sends is cut, between records, into packets of at most about 16 MiB. Three things
cannot be cut: one record, one value of a saved state, and one worker's answer to a look-up. If one of them takes over
4 GB, the job or the look-up fails and says so.

### Limits

- On links of 25 Mbit/s, a load has cost a few connections, and a needless generation, while its uploads arrived. 128
  nodes on 7 cores held an election or two. Both loads [finished](#real-machines). Neither has
  been measured since the last two rules above were added.
- If a connection's share of its link is only a few KB/s, there can still be an election or a generation. That is
  [an open bug](bugs/links-too-slow-for-heartbeats.md), with tests.
- A small batch does not overtake a large one that the same node is already storing.
- With several replicas, a member feeds
  [at most about 100 MiB/s](bugs/each-replica-lacks-a-lost-batch.md#two-batches-of-one-epoch) of one epoch,
  and only 16 MiB more while there is no leader.
- One connection uploads at most about 256 KiB in each round trip. A distant producer should send several batches at
  once.
- A batch that is coded for a bare majority is sent whole, or by halves, to every survivor. That is
  [the price](../crates/ledger/README.md#how-data-is-stored) of "any majority".

### Tests

```sh
cargo test -p tidewater-ledger slow_links                       # fragments that are queued for minutes
cargo test -p tidewater-program --test processes slow_network     # five processes over 100 Mbit/s
cargo xtask sim cluster --overload --seeds 100                  # finite links, disks and processors
scripts/shaped-load.py --nodes 9 --mbit 400 -- --scale 0.01     # a larger load, with its figures
```

The second and the last need `unshare`, `ip` and `tc`, and root or unprivileged user namespaces. Without them the second
says that it was skipped.
