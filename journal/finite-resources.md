# A simulator that can be overloaded

**Measuring and testing.** Give the simulator links, disks and processors that run out, and check that they are busy
with work that is needed.

The cluster simulator's machines now have links, disks and processors of finite speed, and a run fails if the cluster
wastes them or leaves them idle. The model predicts the collapse that real machines showed, and it then found a dozen
more bugs.

## The problem

On 16 real machines with links of 100 Mbit/s, a load of 19M rows had no row acknowledged in 170 s. The nodes queued 93
GB of fragments where 1.8 GB is usual. [The simulator](simulating-the-cluster.md) had passed tens of thousands of seeds
on that code. It could not have failed: a packet cost nothing, so sending a fragment fifty times was as good as sending
it once.

## The model

Each machine has four *devices*: an uplink, a downlink, a disk and one processor. A device shares its time fairly
between *flows*, which are connections or threads, in slices of 5 ms. In front of the devices are the server's own
queues.

| What | Goes through | As in the server |
|---|---|---|
| A message | Its lane, then both links, then the receiver's processor | Four lanes to each peer. A frame that has left its lane cannot be overtaken, and each lane has a congestion window. |
| A client's batch | The downlink, as a flow of its own, then the processor | A node that is refusing input says so before the body is read. |
| A disk request | Its thread's queue, then the disk | Groups of 4 MiB, written in slices. A sync of the log waits for the slices that the disk already has. |
| Coding, and the job's records | The processor | Background threads have a third of the weight. |

A seed makes one, two or all three resources short. Links get 200 to 800 kB/s for each peer, the least of which is what
16 machines have at 25 Mbit/s. Disks get 1 to 5 MiB/s, and processors 2 to 10% of a core. In two runs of three the caps
change every few seconds.

The load is a *backfill*: 2 to 64 streams, each of which sends a batch of 64 KiB to 16 MiB as soon as its last is
answered, beside the usual small producers. A run has three phases.

1. Every machine has the same caps, and there is no fault. In one run of four, a minority is lost halfway.
2. The usual faults are injected during a second backfill. Each machine now has caps of its own, from a quarter of the
   first to none.
3. The faults and the caps end, and only a bare majority is healed, while the backfill goes on.

## The checks

| Phase | Fails as | When |
|--:|---|---|
| 1 | `waste` | The bytes of messages, of records, written or queued exceed 1.5 times what the batches offered so far need, plus a small allowance for heartbeats. |
| 1 | `stall` | The busiest device has worked for under half of the time, less 15 s. |
| 1 | `churn` | There is an election or a new generation, and no machine has been lost. |
| 2 | `memory` | One machine's lanes and disk queues hold over twice the ledger's limit, or two batches for each machine, up to 16 machines, if that is more. |
| 3 | The fifth promise | The closed epochs, and then a new batch, are not announced within 30 s. |

Every older check runs too, so every answer is compared with the model's.

## Decisions

**Check that the devices are busy and that their work is needed, not how long the load takes.** We wanted "within twice
the time that the limiting resource needs". That takes a formula for the limit, which depends on which nodes the
producers talk to and changes with the caps. A second run without caps would give the bytes, at twice the cost, but it
has fewer checkpoints and heartbeats, being shorter. The two checks above need neither, and no speed appears in them.
Each is blind alone: a collapse keeps every link busy, and a deadlock wastes nothing. Together they allow three times
the ideal, where we wanted two. To calibrate the formula for bytes we ran 30 seeds with no cap: the median sent 97% of
it, and the worst 126%.

**On the grid, a relayed byte is needed twice.** The budget once left out the second hop, and so a quarter of the seeds
with `--sparse` failed as `waste`. It now adds the share of a machine's peers that are not its neighbours. The median
run sends 85% of that, and the worst of 100 sent 149%. Without `--sparse` nothing has changed. About one such seed in
100 still failed, [for a bug](bugs/backfill-on-the-grid-sends-too-much.md).

**Real bytes, not small ones that count as large.** With tiny batches and tiny speeds a seed would cost a tenth as much.
But the product's windows, groups and chunks are sizes in bytes, and none would ever be reached. So records carry 4 KiB
of padding, which is really coded, hashed and copied. A backfill is at most 64 MiB, and a seed takes about 1.5 s of CPU.
Half of the seeds also shrink the limits, so that such a backfill meets them.

**A family of its own.** `--overload` draws from its own random streams, so every saved seed keeps its meaning. All the
counts of 100 seeds were the same before and after.

**Model the server's queues; do not run them.** They are written for sockets and threads. The price is that the model
must follow the server by hand, which it did three times while this was written.

## Does it predict real machines?

Sixteen machines of one core, with two replicas, load 19M rows from four producers that each keep eight batches in
flight. We chose the simulated job's hops so that an uncapped run sends about what the real one did, 7.8 GB against 7.9.
Nothing else was fitted. These are single runs, on the code from before flow control.

| Caps | Real: load | Fragments | Elections | Simulated: load | Messages | Elections |
|---|--:|--:|--:|--:|--:|--:|
| None | 31 s | 1.8 GB | 0 | 19 s | 2.1 GB | 0 |
| 250 Mbit/s | 49 s | 9.7 GB | 1 | 38 s | 3.4 GB | 1 |
| 100 Mbit/s | No row in 170 s | 93 GB | 40 terms | 40% of the rows in 170 s | 18 GB | 8 |
| 25 Mbit/s | Not run | | | No row in 170 s | 15 GB | 1 |
| Disks of 5 MiB/s | 10% of the rows, then the producers gave up | 57 GB | 0 | 73% of the rows in 170 s | 23 GB | 0 |

It gets the shape right: which caps collapse, and that slow links cause elections while slow disks do not. **It
understates the wasted bytes two to five times.** The likely reasons are that its links never drop a packet, where a
real shaper's full queue does, and that its producers wait for an answer, where the real ones sent their batches again
to other nodes. With 16 batches in flight in place of 32, the slow disks did not collapse at all. So a clean run here is
needed, and is not enough.

The same load with flow control, and with the fixes below as far as seed 732:

| Caps | Load | Messages | Most queued, all machines | Elections and generations | The busiest device worked for |
|---|--:|--:|--:|--:|--:|
| None | 18 s | 2.0 GB | 124 MB | 0 | 96% |
| 250 Mbit/s | 36 s | 2.2 GB | 137 MB | 0 | 95% |
| 100 Mbit/s | 89 s | 2.3 GB | 162 MB, from 8,580 | 0 | 98% |
| 25 Mbit/s | Every row in 400 s | 2.4 GB | 152 MB, from 12,870 | 0 | 99% |
| Disks of 5 MiB/s | 28 s | 2.0 GB | 187 MB, from 4,911 | 0 | 96% |

```sh
cargo xtask sim cluster --machines 16 --workers 64 --seed 3 --backfill-mib 435 --batch-kib 5860 --streams 32 \
    --gateways 4 --hops 7 --link-mbit 100 --observe 400 --trace --unmeasured    # 40 s, and 3 GB
```

## Does it bite?

| Code | Seeds that failed | Mostly as |
|---|--:|---|
| Before flow control | 44 of 60 | `waste` |
| Planted: `late-is-lost` sends again what is still queued, and gives up at a deadline | 84 of 100 as `waste` | |
| Planted: `stop-reading-when-full` leaves records unread while the engine's queues are full | 10 of 100 as `stall` | 23 more missed the 30 s |

## What it found

Once fragments were paced, 46 seeds of 100 still failed. The seeds below are kept in `crates/sim/tests/cluster.rs`.

| Seeds | What happened | The fix |
|---|---|---|
| 13, 65 | The node that the producers talked to had long round trips, so it lost its workers or resigned as leader. | Nobody is blamed while input surges. |
| 0 | A sync of the log waited for a whole group of fragments on the same disk. After 3 s every node took its disk for hung, and the leader stepped down. One fragment of 16 MiB at 5 MiB/s is enough. | Fragments go to the device in slices of 256 KiB, two at a time, and each finished slice counts as progress. |
| 0 | The scrub read 2 MB/s whatever the disk's speed. | While writes wait, it rests seven times as long as its last read took. |
| 76 | One replica sealed a bulk load's checkpoint while the other was still reading the load, and had to start again. | Sealing waits for a replica that is at work. |
| 209, 366 | When the log was slow, a batch left the cache before it had committed, so the node that wrote it fetched it back. | An unread payload may borrow the room that pending batches leave free. |
| 482, 592, 704, 790 | Each lane could always have 256 KiB in flight. That constant stood for a speed: at 3 Mbit/s a heartbeat waited over a second behind it. | That share has a ceiling for each connection, which halves when the queue passes 200 ms. |
| 732 | Uploads filled a node's link before any batch had reached the ledger, so it looked like a straggler. | The server tells the node of uploads that are late. |
| 1255 | A disk that took over a second for one large read counted as hung. Readers fetched eight fragments where three decode. | Such a read is only hedged, from the budget, until 10 s have passed. |
| 10344 | Reads ask for a spare fragment, and end without it. A holder on a slow link was asked for one after another, and queued 40 MB. | A holder that still owes spare fragments is asked for no more. |
| 20491 | A read whose holders had all been passed over gave up its room, though they would still answer. The reader then asked for everything at once. | It keeps its room while any of them may answer, and a node that is cut off begins no more. |
| 40 | Each writer may exceed its window by one fragment. Large ones from several writers overfilled a holder, which dropped them, so they crossed the network up to five times. | A large fragment is offered first, and sent when the holder invites it. |
| 50302 | A batch that was larger than the cache was fetched back by the node that had just written it. | One unread payload fits, whatever its size. |

We first meant to sync after each slice of a fragment, and to size the slices by how long that took. On a disk whose
syncs are slow, that would have shrunk them until it crawled. `sync_file_range` waits for the data without a flush, so
one size suits every disk. Writing and syncing 4 MiB took 8.0 ms either way (medians of 64, twice, on a busy machine).

For 10344 our first guess was a reader that had been cut off and had asked for everything meanwhile. A fix for that
changed nothing there, and was dropped, until 20491 showed that bug too.

The same work turned up one stall without finite resources, in seed 27. After an outage many pings were answered late at
once, which taught a reader that 13 s was a usual round trip. It then waited that long for each dead holder in turn. The
estimate now fades, and a holder that has failed is asked last.

## Where the test was wrong, and where we were

Three times the fault was in the new checks.

- **Queued bytes** left out each node's own fragment and the reads of a recovery from what is needed. They also counted
  reads that wait for the disk, which hold no memory.
- **The scrub** kept a slow disk busy, which would have hidden a stall. Its time no longer counts. Reads also no longer
  join the writes' queue, since a real disk interleaves them.
- **The small producers repeat old batches** to test deduplication, and sometimes pick one of 16 MiB from the backfill
  (seeds 1624 and 1672). That is real work, and the budget now counts it.

Once we blamed the test wrongly. Seed 40 shrinks the ledger's limit to 4 MiB, about the size of one chunk. We called
that a setting that nobody would use, and raised it. But the limit is a sixteenth of a node's memory budget, so a small
node has just those proportions. We put the 4 MiB back and fixed the holder, and the restored setting at once found
50302 too.

## Fresh seeds

| Commit | Finite resources, from | Run | Failed | Without, from | Run | Failed |
|---|--:|--:|--:|--:|--:|--:|
| 825897f | 20,000 | 1,880 | 1 | | | |
| 2e075be, with the raised limit | 30,000 | 3,140 | 0 | 1,100,000 | 10,000 | 0 |
| **d7fce0d** | 60,000 | 10,000 | **1** | | | |
| **abb6d7a** | | | | 1,200,000 | 10,000 | **0** |

No seed gave a wrong answer or lost data. The 10,000 with finite resources took 29 minutes on 10 threads, for 155
simulated hours and 234,000 faults. The typical backfill sent 94% of the bytes that the formula calls needed, and left
its busiest device idle for 5% of the time. The slowest recovery took 28.3 s, which is close to the 30.

**Seed 69095 still fails,** with one election under shared load. Every link falls from 26 to 6.4 Mbit/s at once, the
followers' replies come a second late, and the leader steps down and is elected again 1.5 s later. It looks as though
the replies wait behind windows that were earned at the higher speed, before the slack has had a gap to learn from.
Counting any bytes that arrive from a peer as a sign of life might cure it. We have not tried that.

```sh
cargo xtask sim cluster --overload --seed 69095 --trace --unmeasured
```

At `9130bde`, after the last change of behaviour, 10,000 more seeds with unlimited resources were clean (from 910,000),
and so were 1,000 with `--forward`. Of 1,000 with finite resources (from 940,000), **seed 940473 fails:** on three nodes
with disks of 1 MiB/s, a backfill causes one replica to be dropped. We have not traced why.

Both have since been [fixed](bugs/shared-load-causes-an-election-or-a-generation.md).

## What it leaves out

- Loss in the network's queues, and TCP's back-off. Real links under a shaper show gaps of seconds that this never does.
- The server's admission window and the clients' own pacing. Batches go straight to the node, which is harsher.
- The page cache. Every read costs the disk its bytes, which is harsher too.
- The engine's queues, in the checks on memory. This job emits a whole epoch in one step, which no queue can refuse.
  `cargo xtask sim progress` tests those.
- The job's memory. The cluster's stories in `memory.rs`, and tests on real processes, stand in for that.
- Clusters of over 16 machines, or resizing and releases under caps, unless asked for.
- A live producer's latency beside the backfill. Its batches are checked, but not timed.

## The simulator's own modules

One struct, `World`, had its methods in 16 files, and 14 modules imported each other. Now the world is only hardware.
The clients, the operator, the nemesis and the audit each own their state and are lent the world, and each phase is a
function. The progress simulator had a cycle of seven, because its operators knew the world that ran them; they now know
a trait. Both changes left every count of 465 seeds as it was.
