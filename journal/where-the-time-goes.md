# Where the time goes

**Measuring and testing.** One table for each run at full size: the time beside its limit, the long tail, and the waits.

`scripts/where-the-time-goes.py FOLDER` prints these tables from a run of `scripts/machine-bench.py`. All machines were
virtual, with 4 cores, and shared their hosts. Four more fed them. Traffic went through tunnels that use those cores,
and processors differ by up to a factor of two. Each row is one run.

- **A phase of an epoch** is read from [the traces](epoch-trace.md), on the replica that finished first. Its shares are
  of each machine's time, from when 90% had finished the phase before until 90% had finished this one. A machine counts
  as computing if any of its threads is. Otherwise it waits *for a core*, *for a message* that is on its way, or *for
  others* that have yet to send one.
- **A phase of a load or a recovery** is read from samples of each machine. Its shares are of all four cores. *Sending*
  includes the kernel's network and the tunnels. A machine has *computed* or *fetched* once it has done 95% of its part.
- **The last machine** counts as *stolen* if its host withheld a third of the time that it asked for.

## Segments on 128 machines

Before the job is replaced: with default settings, which costs of an epoch, a load and a recovery lie outside the job's
algorithm, and so will remain? Local nodes have neither the cost of a packet nor stolen time, and a smaller cluster has
neither the ledger's 128 votes nor the wait for the slowest of 52.

Both runs are of `7501e45b` in the `quick` profile, on `ordinary` at scale 1 with the fresh seed 39729. There were two
replicas of 52 members and 512 workers. All 62 digests were right. **The first run fell behind from epoch 14,** and was
15 s behind when we froze 63 machines. Its traces were of little use, since one very late epoch took the room of all the
others. So we ran 12 epochs again on other machines.

| What | Took | Limit | How the limit is counted |
|---|--:|--:|---|
| 36 epochs: p50 / p99 / worst, ms (36 over 300) | 2,304 / 15,764 / 15,764 | 17 | 15 hops of 1 ms, 2 syncs of 1 ms, and 3% of 2.1M changes at 0.9 µs on a replica's 208 cores |
| The second run, 12 epochs: p50 / p99 / worst, ms (5 over 300) | 273 / 457 / 457 | 17 | The same |
| The load, s | 52.1 | 0.5 | The longer of 169M rows at 0.4 µs on those cores, and 34 bytes a row for the log and for each replica, at the 265 MB/s seen on a link |
| The stall after freezing 63, s | 9.6 | 1.2 | Fetching a checkpoint of 21.4 GB over 65 such links |

The epochs' phases are from six epochs of the second run, which took 247 to 473 ms. Iteration 0 compacts, 1 applies and
5 solves. The last column counts epochs.

| Phase, median ms | 50% | 90% | all | computing | sending | disk | for a core | for a message | for others | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| fed | 24.1 | 33.1 | 62.8 | 46% | 5% | 9% | 15% | 24% | 1% | stolen 5, waiting 1 |
| iteration 0 | 62.3 | 81.7 | 111.1 | 54% | 4% | 1% | 19% | 22% | 0% | stolen 4, waiting 2 |
| iteration 1 | 178.8 | 190.8 | 198.3 | 16% | 5% | 5% | 17% | 47% | 11% | stolen 2, waiting 4 |
| iteration 5 | 299.3 | 318.5 | 333.8 | 24% | 3% | 6% | 7% | 32% | 28% | stolen 2, disk 1, waiting 3 |
| complete | 377.5 | 378.9 | 403.9 | 11% | 1% | 8% | 5% | 34% | 41% | stolen 3, waiting 3 |
| announced | 406.6 | 456.4 | 510.8 | 56% | 2% | 5% | 12% | 17% | 7% | stolen 4, work 2 |

| Critical path, mean ms | in all | computing | descheduled | queued | resting | in flight | syncing |
|---|--:|--:|--:|--:|--:|--:|--:|
| store | 1.7 | 0.5 | 0.0 | 0.1 | 0.1 | 0.9 | 0.0 |
| close | 3.9 | 0.5 | 0.0 | 0.1 | 0.1 | 2.1 | 1.0 |
| compute | 325.0 | 57.8 | 46.4 | 52.8 | 6.5 | 161.5 | 0.0 |
| announce | 48.9 | 3.5 | 2.1 | 8.7 | 0.3 | 30.4 | 4.0 |
| in all | 379.5 | 62.3 | 48.6 | 61.7 | 6.9 | 194.9 | 5.1 |

The load and the recovery are from the first run.

| Phase, s | Machines | 50% | 90% | all | computing | sending | disk | stolen | idle | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Load: stored and closed | 128 | 20.6 | 20.8 | 20.9 | 14% | 17% | 6% | 17% | 45% | Node 14: its host took 35% of the time that it asked for |
| Load: computed | 127 | 38.6 | 40.0 | 40.5 | 15% | 15% | 1% | 9% | 60% | Node 44: waiting for others |
| Load: saved and announced | 128 | 52.1 | 52.3 | 52.3 | 3% | 8% | 2% | 7% | 80% | Node 114: waiting for others |
| Recovery: in a new generation | 61 | 2.4 | 2.6 | 2.7 | 6% | 8% | 1% | 4% | 81% | Node 53: more work, 2.2 times the median's CPU |
| Recovery: state fetched | 61 | 4.1 | 5.0 | 5.7 | 32% | 32% | 4% | 8% | 24% | Node 24: waiting for others |
| Recovery: announced | 65 | 9.6 | 9.8 | 9.8 | 24% | 22% | 1% | 5% | 48% | Node 47: waiting for others |

The second run's CPU, summed over all machines and both replicas:

| µs of CPU a change | In all | `pool` | not the node's | `peers` | `control` | `disk` | `flush` | `state` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| By thread | 89.4 | 32.0 | 31.8 | 8.4 | 5.5 | 4.9 | 3.8 | 1.4 |

### What will remain

- **The machines mostly wait, and for messages.** Half of the critical path is in flight: 59 messages at 3.3 ms each.
  A message of records takes about 2 ms at p50, 7 at p90 and 20 at p99.
- **The last machine is usually one whose host steals its time.** The median machine lost 7%, one in ten 29%, and the
  worst 51%. One such machine held a quarter of the mean path.
- **The input and the ledger are a fifth of an epoch.** Members have the last input after 24 to 33 ms, and the median
  node announces 29 ms after the epoch is complete.
- **The kernel and the tunnels cost as much CPU as the workers.** A machine with no workers is about a fifth busy.
- **A load leaves 60% of the cores idle** once it is stored, and is about a hundred times its limit.

## Many small replicas

What does an epoch that is on time cost outside the job, and do many small replicas shorten its tail? Segments at scale
0.3 stood in for a job of a third of the cost. Whether a replica of quiet machines can be found, and what seven replicas
cost the takers of input, depend on having all 128.

These runs are of `d871dad9` in the `quick` profile, with seed 39729, on the same machines. All 140 digests were right.

| Replicas × members | Workers | p50 / worst of 70, ms | Messages on the path | In flight, ms | Load, s |
|---|--:|--:|--:|--:|--:|
| 7 × 18 | 64 | 174 / 236 | 32 | 96 | 21 |
| 3 × 35 to 43 | 136 | 197 / 279 | 52 | 122 | 17 |

In one epoch, the first five replicas finished after 154, 185, 206, 225 and 231 ms. Machines that lost 70% of
their time stayed members, since a replica of under 24 nodes had no spares.

## Ghosts on 16 machines

Does the new job keep up at scale 1 on one replica of 16 machines, and what limits it? Does it help to keep the threads
that pass messages on one core, so that fewer idle virtual cores must be woken? No local run has the memory for that
graph, or such cores.

**Its first version did not keep up, because of the top.** This was a job with digests only, on seed 8101 with 64
workers. All 38 digests were right. The first two epochs took 272 and 297 ms, and the next ten 1.4 s each.

| CPU in five traced epochs, ms | Applying | Solving |
|---|--:|--:|
| The top | 174 to 436 | 73 to 217 |
| The median shard | 29 to 118 | 1 to 3 |
| The busiest shard | 60 to 227 | 3 to 9 |

- The top's machine held 65% of the critical path, and the machines were 55% idle. All workers together took 7.5 µs a
  change, and sent 71 bytes. Checkpoints sent 336.
- **One slow machine holds up a save.** The median machine had sent its part of the load's save after 12 s, and one
  that lost half of its time took 32. At scale 0.3, one that lost two thirds made the load take 105 s.
- **Keeping those threads on one core showed no clear gain.** The settings changed every 5 s in that second run, and
  each had about 14 epochs. The median was 301 ms without it and 288 with it. It was 310 with the workers also kept off
  that core. The last batch was acknowledged after 51, 41 and 46 ms.

## A cheaper top

The top now repairs in small batches and sends its verdicts early. Does the whole program keep up at scale 1 on one
replica of 24 machines, which is the least that has spares? Is it quicker with 40 workers than with 80?

**It did not keep up with either.** With 40 workers, the first four epochs of seed 8101 took 132 to 159 ms, and then
each took 1.3 s. With 80, the first three took 176 to 223 ms. On 128 machines with seven replicas of 12 members, the
first seven took 120, 137, 192, 389, 474, 638 and 923 ms. All seven replicas then took 1.45 s an epoch, on quiet
machines too. The digests of these three runs were not checked.

We first took the jump for one huge repair, because the top's steps after the close had no records in. That was wrong:
they emptied its inbox. We also took 230 ms for the top's whole cost, though a trace begins only 300 ms before the
close.

## The top's limits

Does any setting of the job's limits make the top much cheaper after 30 epochs? Each setting needs 8 cores and 15 GiB
for minutes, so they ran side by side on machines of their own, with the job alone at scale 0.25 or 0.3.

**None does.** The top's load levels off by epoch 8, at about 0.6 messages, 0.4 placed vertices and 0.6 verdicts for
each change. It is the same with 16 workers as with 48. Three seeds were within a sixth of each other, and a fourth
needed a fifth as much. Each row below ran beside the default on one machine, for epochs 10 to 25. Two runs of the
default differed by 8%.

| Setting | The top's time | Its messages | Its vertices |
|---|--:|--:|--:|
| `small` 512, or 4,096 | −16%, −17% | Same | Same |
| `sweep` 40 | +5% | −14% | +28% |
| Repairs after 8,192 or 32,768 messages | +1% | Same | Same |
| An effort of 32 in moving trees | +3% | Same | Same |

So the work had to be shared, by [the middles](shipping-ghosts.md).

## Layouts

Which layout of 128 machines is quickest for ghosts? Replicas now take the quietest machines, and only the whole cluster
shows how quiet those are, and what so many copies cost. At scale 1 the top fell behind, so these runs are at scale 0.5,
before the middles. They ran in turn on the same machines, with seed 8101. Their digests were not checked.

| Replicas × members | Workers | p50 / worst of 45, ms | Messages on the path | In flight, ms | Load, s |
|---|--:|--:|--:|--:|--:|
| **5 × 18** | 72 | **129 / 194** | 31 | 60 | 42 |
| 4 × 23 | 92 | 153 / 233 | 32 | 61 | 40 |
| 2 × 52, the old default | 512 | 454 / 3,528, falling behind | 50 | 210 | 44 |

So we first made 5 × 18 the default. That was wrong, as the runs at scale 1 show. Twelve members had been too few for a
load at scale 1 to pass without a refusal for memory, and eighteen still had a short one.

## Ghosts on 128 machines

With the middles and smaller replicas, is p99 within 300 ms over 300 epochs of fresh seeds? What do bursts, five times
the rate, the loss of 63 machines and 48 machines in three zones give? The target is set at that size.

**The target is missed on all four seeds.** All runs were at scale 1, in the `quick` profile, and those on 128 machines
ran in this order on the same ones. The first row and the last are of a build from just before `e13b122d`, whose shards
merged trees of up to 512 vertices. A run was ended once it was far behind. Every digest was checked and was right, but
for seed 26833, whose records we did not keep.

| Code | Layout | Seed | Epochs | p50 / p99, ms | Over 300 ms | Load, s | What happened |
|---|---|--:|--:|--:|--:|--:|---|
| `e13b122d` | 5 × 18 | 17432 | 86 | 1,298 / 13,417 | 73 | 95 | Behind from epoch 32. The saving replica was moved, and the full save refused input for over 22 s. |
| | | 86697 | 300 | 238 / 6,074 | 101 | 73 | Behind in epochs 117 to 176, with four refusals |
| | | 58611 | 32 | 1,593 / 2,685 | 22 | 97 | Behind from epoch 12, and then refused for 38 s |
| | In bursts | 86697 | 20 | 480 / 591 | 20 | 52 | Kept up |
| | Five times the rate | 86697 | 12 | 2,576 / 6,249 | 12 | 52 | 1.5 s for 9.3M changes |
| | 3 × 31 | 17432 | 70 | 286 / 428 | 28 | 72 | Kept up |
| | 4 × 23 | 17432 | 70 | 208 / 380 | 3 | 60 | Kept up, while the hosts were quieter |
| | 3 × 31 | 58611 | 62 | 17,374 / 39,145 | 56 | 59 | Behind from epoch 11 |
| | | 26833 | 64 | Fell 39 s behind | | 56 | Behind from epoch 14 |
| `809d6ef3` | 3 × 31 | 58611 | 73 | 13,930 / 35,101 | 70 | 64 | Behind from epoch 12 |
| | | 17432 | 301 | 397 / 2,925 | 221 | 69 | Fell 2 to 3 s behind three times, and caught up |
| `e13b122d` | 48 machines, 3 × 13 | 17432 | 50 | 307 / 19,549 | 29 | 108 | Behind from epoch 36 |

**The default is now 3 × 31,** since it carried the seed that 5 × 18 could not. The evidence is thin. Each layout ran
once, and the hosts' noise drifted: one graph loaded in 73 s, and later in 52. 4 × 23 may well be better. Before
`809d6ef3`, a first generation also dealt the top and the middles to one member, until later moves parted them.

### The table

This is the last run of seed 17432, with the default layout. Iteration 0 opens the epoch, 1 and 2 apply, and 7 solves.
The traced epochs are late ones and random ones in turn, so their means are above the run's median.

| What | Took | Limit | How the limit is counted |
|---|--:|--:|---|
| 301 epochs: p50 / p99 / worst, ms (221 over 300) | 397 / 2,925 / 3,083 | 17 | 15 hops of 1 ms, 2 syncs of 1 ms, and 3% of 1.9M changes at 0.9 µs on a replica's 124 cores |
| The load, s | 68.6 | 1.1 | The longer of 307M rows at 0.4 µs on those cores, and 34 bytes a row for the log and for each replica, at the 291 MB/s seen on a link |
| The stall after freezing 63, s | 22.0 | 2.4 | Fetching a checkpoint of 44.5 GB over 65 such links |

The traced epochs, with their ms: 101 (607.4), 103 (1183.6), 106 (1063.9), 231 (372.6), 287 (586.8).

| Phase, median ms | 50% | 90% | all | computing | sending | disk | for a core | for a message | for others | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| fed | 79.0 | 90.3 | 172.1 | 33% | 1% | 8% | 21% | 29% | 9% | stolen 3, work 2 |
| iteration 0 | 115.0 | 185.3 | 325.7 | 50% | 7% | 3% | 21% | 18% | 1% | stolen 4, work 1 |
| iteration 1 | 409.9 | 417.3 | 420.3 | 14% | 10% | 9% | 15% | 40% | 12% | stolen 1, crowded 1 |
| iteration 2 | 467.4 | 500.2 | 509.5 | 41% | 3% | 5% | 23% | 25% | 2% | waiting 5 |
| iteration 7 | 526.9 | 532.6 | 553.9 | 18% | 2% | 16% | 18% | 37% | 10% | stolen 4, work 1 |
| complete | 575.2 | 579.0 | 621.5 | 21% | 0% | 11% | 14% | 36% | 18% | stolen 5 |
| announced | 591.4 | 597.6 | 671.5 | 41% | 1% | 10% | 15% | 24% | 8% | stolen 5 |

| Critical path, mean ms | in all | computing | descheduled | queued | resting | in flight | syncing |
|---|--:|--:|--:|--:|--:|--:|--:|
| store | 44.0 | 2.3 | 6.5 | 7.3 | 1.3 | 17.2 | 9.4 |
| close | 22.7 | 2.1 | 0.1 | 2.3 | 2.6 | 12.0 | 3.6 |
| compute | 661.3 | 140.1 | 149.0 | 57.0 | 16.1 | 294.8 | 4.2 |
| announce | 34.8 | 2.4 | 0.1 | 9.4 | 0.0 | 21.0 | 1.9 |
| in all | 762.8 | 147.0 | 155.7 | 76.0 | 20.0 | 345.0 | 19.1 |

| Phase, s | Machines | 50% | 90% | all | computing | sending | disk | stolen | idle | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Load: stored and closed | 128 | 19.6 | 19.8 | 19.9 | 19% | 19% | 6% | 21% | 36% | Node 46: waiting for others |
| Load: computed | 109 | 60.7 | 61.3 | 62.0 | 17% | 18% | 0% | 15% | 49% | Node 28: its host took 67% of the time that it asked for |
| Load: saved and announced | 128 | 68.6 | 68.8 | 68.9 | 8% | 13% | 6% | 16% | 57% | Node 16: its host took 36% of the time that it asked for |
| Recovery: in a new generation | 57 | 3.7 | 4.0 | 4.1 | 8% | 15% | 4% | 10% | 63% | Node 75: its host took 40% of the time that it asked for |
| Recovery: state fetched | 57 | 12.9 | 15.4 | 15.6 | 19% | 22% | 6% | 13% | 40% | Node 2: waiting for others |
| Recovery: announced | 65 | 22.0 | 22.2 | 22.4 | 13% | 16% | 2% | 17% | 51% | Node 110: its host took 52% of the time that it asked for |

| µs of CPU a change | In all | not the node's | `pool` | `disk` | `control` | `peers` | `state` | `background` | `flush` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| By thread | 86.6 | 31.7 | 21.6 | 9.1 | 8.5 | 7.5 | 2.8 | 2.0 | 1.7 |

| Sent for | the job | input | checkpoints | control |
|---|--:|--:|--:|--:|
| Bytes a change | 109 | 182 | 639 | 7 |
| Messages a machine a second | 979 | 103 | 183 | 595 |

| Machines, ranked in each column | computing | sending | disk | stolen | idle |
|--:|--:|--:|--:|--:|--:|
| 10% | 4% | 11% | 5% | 4% | 28% |
| 50% | 13% | 16% | 6% | 14% | 45% |
| 90% | 25% | 21% | 8% | 39% | 62% |
| 100% | 36% | 28% | 10% | 57% | 73% |

The stall is within 30 s, but over twice that of segments, whose checkpoint was half the size on another seed. The
survivors then announced 13 epochs at 1.1 s each, and none in the run's last 10 s.

### What stands in the way

1. **The middles and the top.** With seed 58611, from epoch 10 on, the median middle took 270 to 530 ms of an epoch, and
   the top 130 to 490. They wait for the shards' work, so that is enough to fall behind, in any layout.
2. **Long steps as an epoch opens.** Single steps held a shard for 100 to 235 ms. Once a cluster is behind, those are on
   the path, and the middles are idle meanwhile.
3. **Stolen time.** Even a replica of the quietest machines spent a fifth to a third of its path without a core.
4. **Saving.** Checkpoints sent 250 to 950 bytes a change, all from one replica. From 18 members, an increment of ten
   epochs took 10 to 15 s. A cluster that was 2 s behind thus reached the limit on unsaved work, and refused input.
   In the refusal of 38 s, two replicas were started again in turn, four times, for "saving the closed epochs, since no
   close has come". We have not shown whether `b679259e` cures that.
5. **Hops.** An epoch that is on time still has about 30 messages in a row, against a limit of 15.

We changed nothing in the transport, the threads or the input path, since storing, closing and announcing took about 50
ms of an epoch that was on time. The trace sometimes loses a path, and then shows an epoch of 20 or 30 ms. Leave such
epochs out.

## What a hop costs

How much of a message's time in flight is ours? Spinning on idle cores, nicer workers, flushing from the worker's own
thread and other rests might each shorten it. Local cores wake at once and lose no time to a host, so only virtual
machines can tell. One replica of 20 is enough.

**Next to none of it is.** In the traces of the run above, a message of records took 1.8 ms at p50 and 15 at p99 to
reach a machine that lost no time. To one that lost 40% it took 7 to 15 ms, and 60 to 120. Each replica had three to six
such members, and each hop of an epoch waits for the worst.

[A patch](../experiments/hop-variants.patch) turned each variant on or off at random for each epoch. Two clusters ran
220 epochs of seed 86697 at scale 0.4, with medians of 144 and 121 ms. Their digests were not checked. These are the
changes in latency by a regression, whose standard errors are 4% and 2%.

| Variant | First cluster | Second |
|---|--:|--:|
| A thread of idle priority spins on each core, so that none halts | +11% | +6% |
| One worker's thread listens for 0.9 ms before it sleeps, not 0.03 | +2% | +2% |
| Workers at nice 6 | 0% | −3% |
| A worker's thread flushes its own packets, which saves a wake-up | −2% | 0% |
| Three times as long to gather packets before the close | +1% | +3% |
| A quarter of the rest between packets after it | 0% | +4% |
| Twice that rest | +6% | +8% |

We kept none. We had expected spinning to help most, since a halted virtual core must wait for its host.

**Relays were ours.** Two or three of a writer's eight relays were usually machines that lost 40 to 60%. A relay was
passed over at twice the median time, but those that had been passed over counted towards that median. It now goes at
one and a half times the lower quartile. Closing took 120 ms at p50 and 239 at p90 in the run above, and 77 and 102 in
the next with that layout. Those were other machines and another seed, so the gain is not isolated.

## Small replicas and many spares

A hop is as slow as the member that loses most time. Do replicas of 16 to 20 members, chosen from many spares, beat
3 × 31 now that the job is cheaper? Only the whole cluster has that choice of machines.

**Stolen time drifts too fast to be dodged.** In two runs, a machine's share correlated with its own by 0.9 after 10 s,
0.6 after a minute and 0.4 after four. We replayed those samples against a choice of the quietest machines. This is
what the worst member of the best replica then loses, in percent of the time that it asks for:

| After | 3 × 31 | 3 × 20 | 3 × 20, from all machines and not a third | 4 × 16 | 5 × 12 |
|---|--:|--:|--:|--:|--:|
| 10 s | 51, 57 | 32, 37 | 26, 25 | 33, 35 | 24, 23 |
| 60 s | 61, 65 | 46, 52 | 48, 51 | 42, 50 | 35, 33 |
| 180 s | 66, 66 | 57, 54 | 56, 52 | 51, 53 | 43, 33 |

So we kept each replica to its home. These runs are of seed 58611 at scale 1, in turn on the same machines, with two
levels of middles. Their digests were not checked.

| Layout | Epochs | p50 / worst, ms | The first 25 epochs, ms | Load, s |
|---|--:|--:|--:|--:|
| 3 × 20 | 90 | 314 / 2,741 | 136 to 241 | 48 |
| 3 × 31 | 80 | 326 / 569 | 160 to 382 | 50 |

- **A small replica is quicker until it is short of cores.** An epoch that starts late took about 950 ms from end to
  end, so a replica that was behind hardly gained.
- **The middles and the top were still busy 330 to 450 ms after the close,** when the shards had been done for 200.
- **Swaps ended the race.** In both runs two replicas of three were swapped for losing, within 30 s of the load. Each
  then fetched the whole checkpoint, came back 7 to 11 s behind, and never announced an epoch. One was swapped three
  times. So a replica that cannot roll back now runs for many times its restore first, and swaps only for a member whose
  burden is worth that restore.

## Three replicas or four

Is a fourth replica worth more than eight further members in each of three? One is often away for a swap, and only the
whole cluster has those swaps.

These are `quick` builds, whose digests were not checked. The first four ran in turn on the same machines, with eight
restores between swaps, and the last with 24.

| Layout | Seed | Epochs | p50 / worst, ms | What happened |
|---|--:|--:|--:|---|
| 3 × 24 | 58611 | 90 | 129 / 241 | One replica was swapped twice |
| 3 × 31 | 58611 | 90 | 130 / 229 | Two were swapped within 25 s, which left one |
| 4 × 26 | 17432 | 90 | 171 / 269 | Two served throughout |
| 3 × 24 | 17432 | 90 | 181 / 344 | All three were swapped within 37 s |
| **4 × 23** | 26833 | 150 | 155 / 246 | Four swaps |

Eight restores were too few, since a restore beside a serving replica is paced, and a replica was out for a minute. Size
made no difference between 24 and 31, so **the default is 4 × 23.** That rests on one pair of runs. The fall from 326 ms
to 130 on seed 58611 came from the job, and we have not measured what the choice of members gains by itself.

## The release on 128 machines

Does the release build, with default settings, keep p99 within 300 ms over 300 epochs of three fresh seeds? What do
bursts, 512 workers, five times the rate, the last release, and 48 and 16 machines give? The target is set at that size.

**It does.** The build was of `1060742d`. All runs on 128 machines were on the same ones, and the others ran beside
them.

| Machines; replicas × members | Seed | Epochs | p50 / p99 / worst, ms | Load, s |
|---|--:|--:|--:|--:|
| **128; 4 × 23, the default** | 21669 | 300 | 144 / **238** / 307 | 38 |
| | 24889 | 300 | 129 / **175** / 242 | 46 |
| | 38546 | 300 | 126 / **177** / 191 | 30 |
| The hardest seed that we know | 58611 | 70 | 119 / **196** / 196 | 63 |
| `--burst` | 21669 | 20 | 291 / **383** / 383 | 36 |
| `--rate 5` | 21669 | 15 | 970 / **3,646** / 3,646 | 36 |
| `init --workers 512`; 4 × 26 | 21669 | 25 | 161 / **284** / 284 | 35 |
| Release 0.5; 2 × 52 to 63 | 21669 | 60 | 1,173 / **4,674** / 4,674 | 34 |
| 48 in three zones; 3 × 13 | 21669 | 200 | 135 / **194** / 203 | 48 |
| 16; 2 × 8, at `--scale 0.5` | 21669 | 100 | 97 / **131** / 132 | 36 |
| 48; 2 × 20, `--shape team --scale 0.04` | 21669 | 70 * | 240 / **404** / 404 | 63 |

\* These digests were not checked. For `team`, the producers checked only their planted rings.

Sixteen machines at scale 0.125 took 77 / 133 / 140 ms. Freezing 63 after seed 38546 stalled announcements for 17.2 s,
against a limit of 1.6, of which 13 s went on fetching 32 GB. With 3 × 24 and a checkpoint of 22 GB it had been 10.3.

This is seed 21669, the worst of the three. Iteration 2 applies and 7 solves. Half of the traced epochs are the slowest.

| What | Took | Limit | How the limit is counted |
|---|--:|--:|---|
| 300 epochs: p50 / p99 / worst, ms (1 over 300) | 144 / 238 / 307 | 18 | 15 hops of 1 ms, 2 syncs of 1 ms, and 3% of 2.0M changes at 0.9 µs on a replica's 92 cores |
| The load, s | 38.4 | 1.0 | The longer of 223M rows at 0.4 µs on those cores, and 34 bytes a row for the log and for each replica, at the 422 MB/s seen on a link |

The traced epochs, with their ms: 23 (211.3), 27 (197.8), 32 (187.4), 102 (301.7), 135 (133.4), 200 (139.2), 218
(145.4), 245 (156.9).

| Critical path, mean ms | in all | computing | descheduled | queued | resting | in flight | syncing |
|---|--:|--:|--:|--:|--:|--:|--:|
| store | 3.0 | 0.5 | 0.2 | 0.3 | 0.0 | 2.0 | 0.0 |
| close | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| compute | 160.9 | 16.7 | 13.9 | 22.8 | 14.8 | 92.7 | 0.0 |
| announce | 20.2 | 1.8 | 0.5 | 3.8 | 0.7 | 9.7 | 3.6 |
| in all | 184.1 | 19.1 | 14.6 | 26.9 | 15.6 | 104.4 | 3.6 |

Messages on the path (mean): 58.

| Phase, median ms | 50% | 90% | all | computing | sending | disk | for a core | for a message | for others | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| fed | 37.9 | 38.4 | 42.5 | 33% | 2% | 11% | 16% | 37% | 1% | stolen 4, work 2, crowded 2 |
| iteration 0 | 39.7 | 45.0 | 54.9 | 65% | 1% | 1% | 25% | 8% | 0% | stolen 2, work 4, crowded 2 |
| iteration 2 | 123.2 | 134.5 | 135.7 | 36% | 3% | 3% | 24% | 30% | 4% | work 1, waiting 7 |
| iteration 7 | 161.2 | 161.7 | 161.7 | 18% | 3% | 9% | 15% | 43% | 13% | stolen 1, crowded 1, waiting 6 |
| complete | 169.6 | 171.1 | 172.5 | 18% | 1% | 14% | 12% | 35% | 20% | stolen 2, disk 1, crowded 1, waiting 4 |
| announced | 182.8 | 184.4 | 196.6 | 34% | 1% | 12% | 18% | 26% | 9% | stolen 7, work 1 |

| Phase, s | Machines | 50% | 90% | all | computing | sending | disk | stolen | idle | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Load: stored and closed | 128 | 12.9 | 13.1 | 13.2 | 19% | 23% | 7% | 13% | 38% | Node 102: waiting for others |
| Load: computed | 92 | 28.1 | 30.4 | 30.6 | 33% | 21% | 0% | 5% | 40% | Node 35: waiting for others |
| Load: saved and announced | 128 | 38.4 | 38.6 | 38.7 | 6% | 14% | 5% | 10% | 66% | Node 12: waiting for others |

Epochs 61 to 300, on all machines:

| µs of CPU a change | In all | not the node's | `pool` | `disk` | `peers` | `control` | `flush` | `state` | `background` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| By thread | 90.3 | 38.8 | 22.7 | 8.6 | 7.3 | 6.7 | 2.0 | 1.5 | 1.4 |

| Sent for | the job | input | checkpoints | control |
|---|--:|--:|--:|--:|
| Bytes a change | 323 | 181 | 758 | 7 |
| Messages a machine a second | 1,361 | 97 | 180 | 560 |

| Machines, ranked in each column | computing | sending | disk | stolen | idle |
|--:|--:|--:|--:|--:|--:|
| 10% | 3% | 12% | 5% | 1% | 38% |
| 50% | 15% | 20% | 6% | 5% | 52% |
| 90% | 20% | 24% | 7% | 28% | 67% |
| 100% | 30% | 27% | 9% | 53% | 81% |

### What still stands in the way

1. **Hops.** Over half of the path is in flight, and a tenth is computing. The trace follows the last message to arrive,
   so it counts more hops than there are. Each real one waits for the member that loses most time.
2. **A swap takes a replica out for one or two minutes,** unless it owns the chain. One stayed 3 to 4 s behind for 100
   epochs. A straggler's relief does not yet heed the price of that restore.
3. **Checkpoints are 60% of all bytes,** with the restores of those swaps, and a bare majority cannot save them in time.
4. **The job is a quarter of the CPU.** The kernel and the tunnels take more than it does.
5. **The forecast of memory is far above its use.** It refused `team` at 60M sightings, for a need of 12 GiB where no
   node held 1. It also pauses a plain load for a few seconds if a swap makes a replica repeat it.
6. **An urgent deal can still put two middles on one member,** until the next swap. We left that, since a member has
   four cores, and parting them would fetch more.

## Five times the rate

What limits the rate when a sale brings 10M changes a second to 128 machines: the top, the middles, the shards, saving,
or the input? The machines were 45% idle when they fell behind. One machine of 32 cores has neither the memory for that
graph nor the cores for that rate, and only the whole cluster has the real cost of saving to 128 nodes.

**The shards' CPU was the limit, and then one slow machine's save.** We had suspected the top. This is a release build
of `bfb3ac89` with default settings, on the fresh seed 97127. Epochs 1 and 2 took 415 and 830 ms, and each later one 1.9
s. After epoch 12, input was refused until we stopped, 22 s later. All 12 digests were right.

In this run and all that follow, nodes kept their data on disks of 8 GiB. The feeders had 8 cores, and used under one.

| What | Took | Limit | How the limit is counted |
|---|--:|--:|---|
| 12 epochs: p50 / p99 / worst, ms (12 over 300) | 5,221 / 10,134 / 10,134 | 20 | 15 hops of 1 ms, 2 syncs of 1 ms, and 3% of 11.1M changes at 0.9 µs on a replica's 92 cores |
| The load, s | 62.9 | 1.2 | The longer of 274M rows at 0.4 µs on those cores, and 34 bytes a row for the log and for each replica, at the 360 MB/s seen on a link |

The traced epochs, with their ms: 2 (854.1), 5 (3973.1), 8 (5922.1).

| Critical path, mean ms | in all | computing | descheduled | queued | resting | in flight | syncing |
|---|--:|--:|--:|--:|--:|--:|--:|
| store | 26.5 | 2.0 | 0.5 | 1.8 | 13.2 | 7.5 | 1.6 |
| close | 125.1 | 7.1 | 0.3 | 12.8 | 6.1 | 42.4 | 56.5 |
| compute | 3339.4 | 1464.1 | 1104.5 | 202.6 | 44.2 | 524.0 | 0.0 |
| announce | 92.1 | 4.4 | 3.0 | 17.4 | 16.5 | 43.4 | 7.3 |
| in all | 3583.1 | 1477.5 | 1108.3 | 234.6 | 80.0 | 617.3 | 65.4 |

Messages on the path (mean): 157.

| Phase, median ms | 50% | 90% | all | computing | sending | disk | for a core | for a message | for others | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| fed | 307.3 | 321.0 | 1923.5 | 61% | 3% | 9% | 18% | 8% | 0% | work 3 |
| iteration 0 | 476.4 | 661.7 | 2343.7 | 70% | 4% | 5% | 13% | 9% | 0% | work 3 |
| iteration 1 | 4890.5 | 4891.6 | 4894.1 | 62% | 2% | 9% | 14% | 14% | 0% | stolen 2 |
| iteration 2 | 3792.5 | 3803.8 | 3815.8 | 64% | 4% | 6% | 15% | 10% | 0% | waiting 3 |
| iteration 7 | 3856.8 | 3858.6 | 3859.6 | 22% | 6% | 14% | 16% | 35% | 7% | stolen 2, work 1 |
| complete | 3862.3 | 3862.7 | 3863.7 | 15% | 6% | 19% | 8% | 28% | 24% | stolen 2, crowded 1 |
| announced | 3884.3 | 3889.7 | 3973.1 | 58% | 7% | 12% | 10% | 12% | 2% | stolen 2, work 1 |

| Phase, s | Machines | 50% | 90% | all | computing | sending | disk | stolen | idle | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Load: stored and closed | 128 | 25.6 | 25.8 | 25.9 | 16% | 20% | 7% | 13% | 44% | Node 101: waiting for others |
| Load: computed | 94 | 54.9 | 62.0 | 62.3 | 24% | 17% | 1% | 9% | 48% | Node 100: waiting for others |
| Load: saved and announced | 128 | 62.9 | 63.1 | 63.2 | 13% | 12% | 5% | 8% | 61% | Node 17: its host took 36% of the time that it asked for |

Epochs 3 to 12, on all machines:

| µs of CPU a change | In all | `pool` | not the node's | `peers` | `control` | `disk` | `flush` |
|---|--:|--:|--:|--:|--:|--:|--:|
| By thread | 41.1 | 16.8 | 14.9 | 2.9 | 2.4 | 1.8 | 1.0 |

| Sent for | the job | input | checkpoints | control |
|---|--:|--:|--:|--:|
| Bytes a change | 148 | 139 | 159 | 3 |
| Messages a machine a second | 1,447 | 187 | 68 | 519 |

| Machines, ranked in each column | computing | sending | disk | stolen | idle |
|--:|--:|--:|--:|--:|--:|
| 10% | 3% | 15% | 4% | 2% | 16% |
| 50% | 27% | 22% | 5% | 13% | 36% |
| 90% | 37% | 26% | 9% | 35% | 53% |
| 100% | 50% | 29% | 12% | 58% | 76% |

| CPU for an epoch, ms: median / worst | Opening and sealing | Applying | In all |
|---|--:|--:|--:|
| 70 shards | 240 / 500 | 370 / 600 | 610 |
| 15 middles | 32 / 70 | 210 / 270 | 245 |
| 6 of the second level | 30 / 50 | 125 / 145 | 155 |
| The top | 30 | 100 | 130 |

- **A replica needed 50 core-seconds for an epoch, and had about 53.** Of a member's four cores, its host stole 0.5, the
  kernel and the tunnel took 0.75, and our other threads 0.4.
- **No row was applied during the first 700 to 900 ms** of an epoch, while the slowest shard sealed the last one's
  journal.
- **A member that lost half of its time sent its part of a save at 5 to 25 MB/s.** The other 22 were done in 8 s.
  We blame [its windows](windows-of-slow-machines.md).
- **Nearly all batches were fetched,** since they were just too large [to be pushed](pushing-large-batches.md).
- This seed is among the lightest for the top. Others give it 5 to 15 times as much.

## One larger replica

Does a replica of 46 members and 184 workers keep up with five times the rate, and what does it cost at the usual rate?
What do larger pushes, wider windows, long turns for workers, and other pacing gain there? Those depend on stolen time
and on the tunnels. One replica and ten spares are the least that has a large cluster's relays and early starts.

**It kept up for eight epochs, until its second save.** These are `quick` builds with the first changes to sealing and
to checkpoints, on seed 97127. Both ran on the same 56 machines, each of which got 2.3 times the fragments that one of
128 would. The rate changed during the run, so the digests could not be checked.

| Members | Five times the rate | The usual rate, p50 / worst ms | In bursts |
|--:|---|--:|--:|
| 46 | 227 to 390 ms for 8 epochs. Refused from epoch 24, and 20 s behind at worst. | 178 / 197, while it saved without a pause | 338 / 444 |
| 23 | Not run | 100 / 126 | 316 / 380 |

[A patch](../experiments/variants-for-each-epoch.patch) turned each variant on or off at random for each epoch. These
are the changes in latency by a regression, with their standard errors.

| Variant | 23, usual | 23, bursts | 46, bursts |
|---|--:|--:|--:|
| Workers take turns of 20 ms, so that the tunnel preempts them | −2 ± 3% | +1 ± 4% | −2 ± 5% |
| Half the rest between packets | +2 ± 3% | +5 ± 4% | +1 ± 5% |
| No grid for small frames | | | +14 ± 5% |

We kept none. A burst's last batch reached its workers after 90 ms, of which 20 went on its upload. Applying then took
150 ms more, on either size.

## Cores for the workers

There, two steps at once took 1.7 times their CPU on quiet machines of four cores. Does the kernel put the pool's
threads on one core, and does it pay to keep them apart? Our own machine's cores are never idle, so one small replica
must tell.

**Keeping them apart gained nothing.** [A patch](../experiments/cores-for-workers.patch) chose for each epoch whether a
thread had a core of its own, a pair of cores, or any. Three steps at once took 1.6 to 1.7, 1.5 to 1.8 and 1.5 to 1.8
times their CPU. So it is our other threads and the tunnel that get in their way. The run was a poor test of latency,
since it fell behind.

That was its real find. With 23 members of 27 machines at twice the rate, the state grew from 9 to 26 GB in 150 epochs,
as its history did. Six saves took 15 to 18 s each, and input waited for them. By their bytes they were full ones, for
want of room for a chain. A history's growth no longer counts against a chain.

## Fewer, larger replicas

With the cheaper job and smaller checkpoints, does 2 × 48 keep up with five times the rate, and what does it cost at the
usual rate and in bursts? Only the whole cluster has the race between replicas, the choice of quiet members, and the
true cost of a save.

**It does not keep up, and it nearly misses the target at the usual rate.** So the default is still 4 × 23, and the
other is [a patch](../experiments/two-large-replicas.patch). This is one run of a `quick` build with 192 workers, on the
fresh seed 47554, whose digests could not be checked. These machines had older processors, and the load took 69 s.

| Epochs | Load | ms |
|--:|---|---|
| 1 to 10 | Bursts | 271 to 474 |
| 11 to 35 | The usual rate | p50 215, worst 294 |
| 36 to 56 | Five times that | 291, 435, 385, 597, 489, 522, 756, 1,062, and so on to 6,573 |

- **The middles are the limit at that size.** In the last 500 ms of an epoch that was nearly on time, the median one
  took 212 ms of CPU, the second level 155, the top 106 and the median shard 108. There are at most 18.
- **A cluster that is late stays late.** An epoch that starts late takes 1.3 s, since nothing of it overlaps the last.
- **The replica that saves was swapped for losing, six epochs into the peak.** Its next save was sealed 19 s after the
  one before, and input waited for it. Until then checkpoints sent about 110 bytes a change, and were sealed in 2 to 4
  s.
- **Members and the leader took nearly all input.** A taker sends 5.7 times what it takes, which was 45 MB/s for the
  first member and 113 for the leader. Only a cluster of over 128 sends producers on to its spares. We did not try that
  here, where the spares are the noisiest machines.
- A machine with no workers used 0.9 of a core. It stores and syncs about 190 fragments a second.

We had planned to run 3 × 31 too, and left it out, since it has fewer cores still.

## The peak again

Do the cheaper job, the smaller checkpoints and the wider windows hold five times the rate with default settings? What
do the usual rate, bursts and the loss of 16 machines give? The aims are set at that size.

**No, and all four aims are missed.** This is a release build of `bb1256f3` with default settings. The runs were on the
same 128 machines, which lost less time to their hosts than those of [the first run](#five-times-the-rate): 3% against
13% for the median one. So that run and this differ by more than the code. Seed 12695 was drawn for these runs. All 162
digests were right.

| Load | Seed | Epochs | p50 / p99 / worst, ms | Aim | Load, s | What happened |
|---|--:|--:|--:|--:|--:|---|
| Five times the rate | 97127 | 10 | 2,339 / 5,082 / 5,082 | 300 | 40 | 1.5 s an epoch, where it had taken 1.9. We stopped it. |
| | 12695 | 4 | 1,539 / 2,999 / 2,999 | 300 | 57 | 1.8 s an epoch. We stopped it. |
| The usual rate | 12695 | 100 | 150 / **200** / 206 | 100 | 55 | |
| Bursts | 97127 | 20 | 294 / **376** / 376 | 200 | 37 | 9 were over 300 |
| 16 machines frozen, after epoch 104 of the third run | 12695 | 24 | | 5 s | | No announcement for **10.3 s.** 6.4 s behind at the end. |

### Five times the rate, again

This is seed 97127.

| What | Took | Limit | How the limit is counted |
|---|--:|--:|---|
| 10 epochs: p50 / p99 / worst, ms (10 over 300) | 2,339 / 5,082 / 5,082 | 20 | 15 hops of 1 ms, 2 syncs of 1 ms, and 3% of 11.1M changes at 0.9 µs on a replica's 92 cores |
| The load, s | 40.1 | 1.2 | The longer of 274M rows at 0.4 µs on those cores, and 34 bytes a row for the log and for each replica, at the 348 MB/s seen on a link |

The traced epochs, with their ms: 2 (684.7), 5 (2405.2), 8 (3062.3).

| Critical path, mean ms | in all | computing | descheduled | queued | resting | in flight | syncing |
|---|--:|--:|--:|--:|--:|--:|--:|
| store | 69.4 | 6.9 | 0.6 | 42.8 | 0.5 | 16.0 | 2.7 |
| close | 7.3 | 1.9 | 0.6 | 0.1 | 2.9 | 0.9 | 1.0 |
| compute | 1906.5 | 928.4 | 721.4 | 73.1 | 37.3 | 146.3 | 0.0 |
| announce | 67.6 | 3.5 | 3.9 | 17.1 | 2.1 | 28.3 | 12.7 |
| in all | 2050.7 | 940.6 | 726.5 | 133.1 | 42.8 | 191.4 | 16.4 |

Messages on the path (mean): 84.

| Phase, median ms | 50% | 90% | all | computing | sending | disk | for a core | for a message | for others | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| fed | 85.1 | 129.2 | 158.2 | 64% | 2% | 9% | 12% | 12% | 2% | work 1, waiting 2 |
| iteration 0 | 183.8 | 333.7 | 455.9 | 62% | 2% | 5% | 18% | 13% | 0% | work 3 |
| iteration 1 | 1696.6 | 1788.5 | 1815.5 | 56% | 3% | 11% | 11% | 18% | 2% | work 2 |
| iteration 2 | 2298.9 | 2300.7 | 2303.0 | 53% | 2% | 12% | 14% | 17% | 2% | stolen 1, waiting 2 |
| iteration 7 | 2320.3 | 2321.0 | 2323.5 | 28% | 3% | 19% | 14% | 29% | 7% | stolen 1, disk 1, waiting 1 |
| complete | 2331.7 | 2332.4 | 2336.0 | 16% | 3% | 24% | 10% | 33% | 13% | work 1, crowded 1, waiting 1 |
| announced | 2345.6 | 2350.9 | 2405.2 | 52% | 1% | 19% | 12% | 13% | 1% | work 2, crowded 1 |

| Phase, s | Machines | 50% | 90% | all | computing | sending | disk | stolen | idle | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Load: stored and closed | 128 | 15.0 | 15.2 | 15.2 | 20% | 27% | 11% | 7% | 35% | Node 117: waiting for others |
| Load: computed | 92 | 34.4 | 35.2 | 35.4 | 38% | 20% | 0% | 3% | 38% | Node 98: waiting for others |
| Load: saved and announced | 128 | 40.1 | 40.3 | 40.4 | 10% | 20% | 9% | 6% | 56% | Node 107: more work, 7.6 times the median's CPU |

Epochs 3 to 10, on all machines:

| µs of CPU a change | In all | `pool` | not the node's | `peers` | `control` | `disk` | `flush` |
|---|--:|--:|--:|--:|--:|--:|--:|
| By thread | 38.2 | 15.8 | 14.2 | 2.4 | 2.1 | 1.8 | 0.9 |

| Sent for | the job | input | checkpoints | control |
|---|--:|--:|--:|--:|
| Bytes a change | 176 | 189 | 46 | 2 |
| Messages a machine a second | 1,646 | 214 | 30 | 578 |

| Machines, ranked in each column | computing | sending | disk | stolen | idle |
|--:|--:|--:|--:|--:|--:|
| 10% | 3% | 14% | 5% | 1% | 18% |
| 50% | 31% | 26% | 6% | 3% | 34% |
| 90% | 39% | 30% | 11% | 15% | 70% |
| 100% | 49% | 33% | 17% | 50% | 78% |

### The usual rate, and the loss of 16

The 16 were drawn at random, without the leader. The replicas lost 2, 6, 2 and 1 members.

| What | Took | Limit | How the limit is counted |
|---|--:|--:|---|
| 101 epochs: p50 / p99 / worst, ms (0 over 300) | 151 / 206 / 228 | 18 | 15 hops of 1 ms, 2 syncs of 1 ms, and 3% of 1.9M changes at 0.9 µs on a replica's 92 cores |
| The load, s | 55.0 | 1.6 | The longer of 379M rows at 0.4 µs on those cores, and 34 bytes a row for the log and for each replica, at the 395 MB/s seen on a link |
| The stall after freezing 16, s | 10.6 | 0.7 | Fetching a checkpoint of 32.7 GB over 112 such links |

The traced epochs, with their ms: 30 (132.2), 50 (151.1), 70 (153.6), 85 (199.7), 87 (157.1), 90 (163.0), 98 (200.2).

| Critical path, mean ms | in all | computing | descheduled | queued | resting | in flight | syncing |
|---|--:|--:|--:|--:|--:|--:|--:|
| store | 15.4 | 1.8 | 0.8 | 4.7 | 1.6 | 5.4 | 1.1 |
| close | 2.6 | 0.7 | 0.0 | 0.4 | 0.0 | 1.5 | 0.0 |
| compute | 132.8 | 42.1 | 19.6 | 10.4 | 12.3 | 48.4 | 0.0 |
| announce | 14.4 | 1.5 | 0.1 | 2.3 | 0.1 | 8.4 | 2.0 |
| in all | 165.2 | 46.1 | 20.5 | 17.8 | 13.9 | 63.7 | 3.2 |

Messages on the path (mean): 45.

| Phase, median ms | 50% | 90% | all | computing | sending | disk | for a core | for a message | for others | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| fed | 22.0 | 23.8 | 26.8 | 47% | 2% | 14% | 8% | 27% | 1% | stolen 2, work 5 |
| iteration 0 | 27.9 | 40.0 | 51.7 | 89% | 0% | 0% | 9% | 2% | 0% | stolen 1, work 6 |
| iteration 2 | 108.3 | 119.7 | 121.7 | 44% | 3% | 5% | 14% | 27% | 8% | work 1, waiting 6 |
| iteration 7 | 141.5 | 141.9 | 142.0 | 27% | 3% | 9% | 10% | 36% | 16% | disk 1, crowded 3, waiting 3 |
| complete | 148.2 | 148.5 | 148.7 | 9% | 0% | 9% | 3% | 29% | 49% | stolen 1, disk 3, waiting 3 |
| announced | 158.4 | 163.9 | 173.0 | 40% | 1% | 17% | 7% | 22% | 13% | stolen 6, work 1 |

| Phase, s | Machines | 50% | 90% | all | computing | sending | disk | stolen | idle | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Load: stored and closed | 128 | 15.7 | 15.9 | 16.0 | 22% | 28% | 9% | 6% | 35% | Node 7: waiting for others |
| Load: computed | 92 | 51.3 | 53.4 | 53.7 | 32% | 26% | 1% | 3% | 38% | Node 14: waiting for others |
| Load: saved and announced | 128 | 55.0 | 55.2 | 55.3 | 13% | 15% | 6% | 4% | 61% | Node 4: waiting for others |
| Recovery: in a new generation | 92 | 2.8 | 3.1 | 3.3 | 7% | 12% | 5% | 2% | 74% | Node 126: waiting for others |
| Recovery: state fetched | 92 | 9.7 | 10.0 | 10.2 | 9% | 11% | 4% | 2% | 74% | Node 78: waiting for others |
| Recovery: announced | 112 | 10.6 | 10.8 | 10.8 | 8% | 11% | 4% | 3% | 74% | Node 87: more work, 22.9 times the median's CPU |

Epochs 21 to 101, on all machines:

| µs of CPU a change | In all | not the node's | `pool` | `peers` | `control` | `disk` | `flush` | `state` | `background` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| By thread | 95.8 | 39.1 | 32.3 | 7.4 | 5.8 | 4.8 | 2.4 | 1.8 | 1.0 |

| Sent for | the job | input | checkpoints | control |
|---|--:|--:|--:|--:|
| Bytes a change | 384 | 181 | 407 | 6 |
| Messages a machine a second | 1,206 | 89 | 95 | 398 |

| Machines, ranked in each column | computing | sending | disk | stolen | idle |
|--:|--:|--:|--:|--:|--:|
| 10% | 2% | 11% | 5% | 0% | 44% |
| 50% | 17% | 19% | 6% | 2% | 55% |
| 90% | 25% | 22% | 7% | 10% | 76% |
| 100% | 28% | 26% | 8% | 41% | 83% |

### What stands in the way of the peak

1. **A replica has too few cores for the shards.** The median shard still takes about 300 ms of CPU to apply an epoch,
   and about 200 to open it and to seal the last. The slowest takes 500 to apply. A step's wall time is 1.7 times its
   CPU.
2. **More members do not cure that.** [With 48](#fewer-larger-replicas) the middles are the limit, and the usual rate is
   slower. More middles need a stored setting.
3. **Members are idle for a third of the time even so.** An epoch that starts late overlaps little with the one before,
   and each of its phases waits for the slowest shard.
4. **A member that takes input is nearly full.** It sends 60 MB/s, and has half a core idle where the others have 1.2.
5. **At the usual rate, an epoch is 45 messages in a row,** and applying ends 100 ms after the input does. A burst's
   input ends after 85 ms, and applying takes 160 more.
6. **After the loss of 16, the replay takes longest.** The replica that saves had a new generation after 2.8 s, and its
   state after 4. It then repeated nine epochs at 0.7 s each. The other three had not computed anything 24 s later, so
   one replica both served and saved, and gained 3 s in that time.

We did not run long enough at five times the rate to see whether saves now keep up with it.
