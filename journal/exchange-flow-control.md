# Flow control for records between workers

**Progress and the engine.** Pace records by a window, pause long work while queues are full, and never refuse what has
arrived.

A sender may have only a window of bytes that its receiver has not finished with, and long work pauses while a node's
queues are full. Records that have arrived are always handled, so a loop cannot deadlock.

## The problem

We read the engine for what was bounded, and found nothing that was.

- An operator could send any amount. Every frame went straight to the transport, and a copy was kept until it was
  acknowledged. A node acknowledged on *receipt*, so a slow node's mailboxes grew without its senders knowing.
- After a lost connection, everything unacknowledged was sent again at once.
- The only brake was on input, when a node's backlog passed 256 MiB. But that backlog left out batches that a worker had
  taken in and not yet unpacked, which in a bulk load is most of them.
- The backlog also included records of later epochs, which only the oldest epoch's completion can release. So the oldest
  epoch's input could not be made to wait for it, and was let in at a fixed 8 MB a second instead.

## The options

**Block the sender, or stop reading, when a queue is full.** This is the usual bounded queue. In a loop two full nodes
then wait for each other. We kept it as the planted bug `refuse-when-full`, which the progress simulator reports as
stuck.

**The same, but exempt the oldest unfinished epoch.** That cannot deadlock, but a bulk load is one epoch, so the case
that matters most would have no bound. We argued this and did not build it.

**A window, a pause, or both.** A *window* limits the bytes for which a peer has given no credit, and the peer gives
credit when a worker has taken the frames in. A *pause* stops the operators that make work in slices, while the node's
mailboxes and send queues are over a limit.

We measured these three on real engines in one thread, with one worker on each node. Each node makes 16 MB of records,
and one node gets a step for every 20 that the others get. The limit was 1 MiB, and the window 512 KiB. The figures are
the most that any node held, in MB. They are counts, and repeat exactly.

| Where the records go | Neither | Window | Pause | Both |
|---|--:|--:|--:|--:|
| From 3 nodes straight to the slow one | 29.7 | 14.2 | 29.0 | **1.6** |
| From 7 nodes to the slow one, through relays | 92.1 | 16.9 | 91.4 | **2.0** |
| Four times round a ring of 3 nodes | 40.7 | 36.0 | 34.9 | **3.7** |
| Five hops to hashed workers, among 7 nodes | 50.0 | 7.9 | 49.6 | **4.9** |
| From 3 nodes to one quick node, which passes them to the slow one | 29.5 | 29.2 | 29.0 | **14.0** |

Neither rule is much use alone. A window only moves the pile from the receiver to the sender. A pause never begins,
since the sender's queue empties into the receiver's. We chose both. `crates/dataflow/tests/flow_control.rs` asserts the
first three rows.

## Three details

**Credit is a payload of the reliable channel,** and rides with frames that go the other way. As a field of the
acknowledgement it could be lost while both ends thought the channel quiet. It gets a packet of its own only at a
quarter of the window. That replaced the older rule of acknowledging after each MiB.

**A relay gives credit when it has passed a frame on,** not when it receives it. We expected that to need a second
channel to avoid deadlock. It does not, because the grid's hops are always taken in one order, even from its short last
row. A test checks that for every size up to 99.

**A paused operator is not run even for new records.** Our first plan only put off its next slice. But an operator that
is in the middle of long work does a slice whenever it runs, and each slice sends records that make its peers run.

The engine now also says how many of its bytes will drain with no further input or close (`Engine::queued_bytes`),
unpacked input included. Even the oldest epoch's batches can safely wait for that.

## What it costs

The limit is 16 MiB for each 16 workers of a node. A window is 32 MiB divided among the peers, but from 0.5 to 8 MiB.

We counted the instructions of the whole rings job under `cachegrind`, on 16 engines in one thread, before and after
this change and [the engine's reorganisation](engine-modules.md).

| | Instructions before | After | Bytes sent for each change, before | After |
|---|--:|--:|--:|--:|
| `payments` | 22.31 billion | 22.07 | 126.6 | 127.8 |
| `identity` | 6.49 billion | 6.53 | 133.1 | 134.3 |

```sh
RAYON_NUM_THREADS=1 valgrind --tool=cachegrind --cache-sim=no target/release/examples/hops payments 0.001 10 16 20 1 64   # with its `cpu_ms` made to return 0, since valgrind cannot run that clock
```

We also ran three node processes at scale 0.04, in nine alternating pairs for each graph, on a machine that was busy
with other work. These are the medians.

| | Load, s: before | After | An epoch's latency, ms: before | After | Peak memory, GiB: before | After |
|---|--:|--:|--:|--:|--:|--:|
| `payments` | 19.6 | 23.5 | 14 | 10 | 3.39 | 3.50 |
| `identity` | 10.6 | 10.3 | 23 | 23 | 3.21 | 3.22 |

One program's loads ranged from 12 to 32 s, and the later program was slower in 11 pairs of 18. That machine was too
noisy to show a difference of a fifth either way.

## How it is tested

The progress simulator runs each of its smaller seeds a second time, with queues and windows of 1 to 512 bytes, over a
network that loses, repeats and reorders. Seeds 700,000 to 709,999 were clean.

## What is not bounded

- **A node that only passes records on cannot slow their source,** as the table's last row shows. It must take what it
  is sent, or loops could deadlock. With hashed keys every source also sends to the slow node, and so pauses. Otherwise
  only the cluster's limit on backlog helps, by stopping input.
- **What an operator gathers for itself** is the job's memory, and so are the records that wait at a paused operator's
  input.
- **One step's output** is sent whole, however large.
- **Records of an epoch that a node has not admitted yet** are put aside and earn credit at once, or the older epoch's
  records could be stuck behind them. The cluster bounds them, by feeding only so far ahead.
