# What the fixes cost

**Measuring and testing.** Add up what the fixes for lost data and stalls cost in latency, disk and formats.

Each [bug's entry](bugs/README.md) has its own costs. These are the ones that every user meets.

## Since b7f5093d

Release b7f5093d and the fixed code, f5e91fc2, ran in turn on a quiet machine of 32 cores (virtual, AMD EPYC), three
times each. Both were release builds, and the same script drove them:

```sh
scripts/epochs-and-load.py target/release/tidewater
```

**At f5e91fc2, ordinary epochs are no slower, and a bulk load takes a tenth longer.** Both
[took longer at 8427f616](#with-a-load-in-several-epochs). Cells give every run, in order. A ratio is that of the
medians.

### Ordinary epochs on 16 nodes

Sixteen node processes, with two workers and 4 GiB each, held one replica of `identity-skewed` at scale 0.05. They took
64 epochs of one second, with about 100,000 changes in each. The traffic is uneven in that the hot account has 1% of the
changes and at times 10%, and many chains arrive in an epoch's last rows. Closes are evenly spaced. With 64 epochs, p99
is the worst epoch.

| | b7f5093d | f5e91fc2 | Ratio |
|---|--:|--:|--:|
| From the reply to a close to the announcement, p50 in ms | 52.0, 54.6, 55.9 | 50.6, 58.8, 54.0 | 0.99 |
| The same, at worst | 61.6, 66.1, 64.1 | 58.9, 65.7, 61.7 | 0.96 |
| From when a close is due to the announcement, p50 in ms | 66.5, 70.0, 71.2 | 64.6, 74.1, 68.8 | 0.98 |
| The same, p90 | 72.6, 76.3, 78.1 | 72.1, 80.2, 73.4 | 0.96 |
| The same, at worst | 77.8, 86.2, 80.9 | 75.2, 84.5, 78.5 | 0.97 |
| Requests refused during the epochs | 0, 0, 0 | 0, 0, 0 | |
| Times that the checkpoint was seen to advance | 62, 60, 62 | 62, 61, 61 | |
| The nodes' CPU during the epochs, s | 287, 309, 308 | 284, 322, 294 | 0.95 |
| The sum of the nodes' peak memory, MiB | 6,828, 7,003, 6,947 | 7,033, 6,971, 7,033 | 1.01 |
| The initial graph, sent by `bench`, s | 9.5, 9.3, 9.2 | 8.7, 9.3, 8.3 | 0.94 |
| Replies of `429` during the initial graph | 5, 9, 4 | 10, 4, 4 | |

The second run of f5e91fc2 had the slowest median. In it the machine's cores waited 13 s in all for their host, against
0.6 to 3.8 s in the others. `tidewater check` found every digest right, and all six runs had the same 65 digests.

### A bulk load on three nodes

`tidewater load` sent one CSV file of 20,399,646 rows, which is `payments` at scale 0.02, in one epoch. Each node had
eight workers and 8 GiB. No batch was refused, and every run announced the digest `6a86189760e58b98`.

| | b7f5093d | f5e91fc2 | Ratio |
|---|--:|--:|--:|
| Time, s | 11.58, 12.87, 11.99 | 12.96, 13.60, 13.19 | **1.10** |
| The nodes' CPU, s | 65.6, 69.4, 66.9 | 65.8, 72.4, 66.7 | 1.00 |
| The largest node's peak memory, MiB | 799, 829, 801 | 832, 820, 786 | 1.02 |
| The sum of the nodes' peak memory, MiB | 2,267, 2,255, 2,231 | 2,289, 2,307, 2,204 | 1.02 |

We repeated the load alone, with `--scale 0`, on a fresh machine of the same kind, and also gave the new nodes the old
`load` command. The digest was the same, no batch was refused, and the largest node peaked at 800 to 820 MiB.

| Nodes | `load` | Time, s | Ratio |
|---|---|--:|--:|
| b7f5093d | b7f5093d | 12.93, 12.48, 15.09 | |
| f5e91fc2 | b7f5093d | 12.82, 13.02, 16.43 | 1.01 |
| f5e91fc2 | f5e91fc2 | 13.50, 15.64, 14.06 | 1.09 |

That suggests that the extra second is spent in the command, and not in the nodes. It is no proof, since the host was
busier in the later runs and the ranges overlap. We did not look for the commit.

### A later commit

The same script ran b2ca1db8 against b7f5093d, on a host that was busy: the cores waited 99 to 329 s in each run. The
digests agreed, and nothing was refused during the epochs. The first run of b2ca1db8 had both the longest waits and the
worst epochs, so these runs do not rule out a worse tail.

| | b7f5093d | b2ca1db8 | Ratio |
|---|--:|--:|--:|
| From when a close is due to the announcement, p50 in ms | 88.7, 85.9, 76.3 | 115.9, 85.6, 66.2 | 1.00 |
| The same, at worst | 120.4, 118.7, 101.3 | 304.2, 125.5, 96.7 | 1.06 |
| The bulk load, s | 15.74, 17.88, 15.76 | 18.61, 16.85, 12.37 | 1.07 |

### With a load in several epochs

The same script ran 8427f616 against b7f5093d. **The bulk load takes a fifth longer, with twice the CPU and nearly twice
the memory.** By default `load` now closes an epoch about every 3 s. It took five epochs for this file, where b7f5093d
took one. We did not time 8427f616 with a load in one epoch.

The median ordinary epoch was 7 to 8% slower, and the ranges do not overlap. The host's noise may be part of that: the
cores waited 2.0, 3.4 and 5.5 s in the runs of b7f5093d, but 5.5, 13.3 and 34.1 s in those of 8427f616. All six runs
agreed on the 65 digests of the epochs and on the bulk load's last. Nothing was refused during the epochs, and no batch
of the bulk load.

| | b7f5093d | 8427f616 | Ratio |
|---|--:|--:|--:|
| From the reply to a close to the announcement, p50 in ms | 52.5, 54.3, 51.6 | 55.2, 56.3, 56.2 | **1.07** |
| The same, at worst | 63.6, 63.0, 61.6 | 65.5, 65.3, 71.7 | 1.04 |
| From when a close is due to the announcement, p50 in ms | 67.3, 68.8, 65.5 | 71.1, 73.0, 73.4 | **1.08** |
| The same, p90 | 73.7, 74.4, 69.7 | 76.8, 78.9, 79.0 | 1.07 |
| The same, at worst | 81.1, 78.7, 76.6 | 82.6, 82.1, 89.5 | 1.05 |
| The nodes' CPU during the epochs, s | 291, 295, 285 | 309, 307, 308 | 1.06 |
| The sum of the 16 nodes' peak memory, MiB | 6,705, 6,939, 6,954 | 6,864, 6,944, 6,887 | 0.99 |
| The initial graph, sent by `bench`, s | 7.9, 8.8, 8.8 | 9.1, 9.3, 9.1 | 1.03 |
| Replies of `429` during the initial graph | 0, 4, 6 | 6, 3, 0 | |
| The bulk load, s | 12.05, 12.38, 13.39 | 15.22, 14.76, 14.74 | **1.19** |
| Its nodes' CPU, s | 69.3, 69.9, 71.1 | 151.3, 141.8, 143.8 | **2.06** |
| Its largest node's peak memory, MiB | 829, 829, 823 | 1,527, 1,507, 1,505 | **1.82** |
| The sum of its nodes' peak memory, MiB | 2,283, 2,275, 2,295 | 4,453, 4,322, 4,309 | **1.89** |

### Repeated faults

Earlier, `scripts/repeated-faults.py NODES:SCALE` ran b7f5093d and 919bdabc in turn, three times each, on an otherwise
quiet machine of 32 cores. Its host was contended in all but the first case. Each run had six faults of a minority that
included the leader. Only 3 of the 71 faults of 919bdabc met a backlog, none of them on 64 nodes, and b7f5093d passed
too. So **these runs do not show recovery under a backlog.**

| Each run's worst recovery in s, median (range) | b7f5093d | 919bdabc |
|---|--:|--:|
| `7:0.04` | 3.3 (3.0 to 7.2) | 2.9 (2.8 to 3.6) |
| `16:0.02` | 3.4 (3.4 to 3.7) | 3.4 (3.4 to 3.8) |
| `64:0.004` | 4.2 (3.4 to 5.5) | 5.0 (3.7 to 8.2) |
| `7:0.08` | 5.1 (4.1 to 6.2) | 4.3 and 4.4; a time cap cut off the third run |

### What these runs do not show

Memory was ample, and saves kept up with the epochs. So these are the costs of keeping the reservations and the bound on
unsaved work, and not of reaching either. We did not tell full saves from increments, or measure the memory of `load`
itself. Real networks, several replicas and closes on a timer were not timed.

## From cef0337: speed

Three nodes on one machine of 32 cores, cef0337 and the fixed code in turn, three runs of each. Every digest was right.

```sh
tidewater bench --nodes 3 --shape SHAPE --scale 0.02 --epochs 25
```

| Median (range) | cef0337 | 9795621 |
|---|--:|--:|
| `payments`, p50 in ms | 14.8 (13.6 to 15.2) | 17.1 (16.8 to 17.1) |
| `payments`, worst epoch in ms | 21 (18 to 24) | 27 (27 to 32) |
| `payments`, load in s | 7.6 (6.4 to 7.6) | 7.2 (7.0 to 7.4) |
| `identity`, p50 in ms | 18.1 (17.9 to 19.6) | 19.7 (19.5 to 20.3) |
| `identity`, worst epoch in ms | 28 (23 to 39) | 25 (25 to 30) |
| `identity`, load in s | 3.5 (3.3 to 3.7) | 3.6 (3.0 to 3.7) |

Later, with `--scale 0.05`:

| Median (range) | cef0337 | 7c720d3 |
|---|--:|--:|
| `payments`, p50 in ms | 19.4 (19.1 to 20.0) | 21.8 (21.5 to 22.0) |
| `payments`, worst epoch in ms | 24 (22 to 24) | 30 (25 to 31) |
| `payments`, load in s | 15.9 (15.3 to 17.3) | 16.5 (16.4 to 17.4) |
| `identity`, p50 in ms | 23.3 (23.1 to 24.1) | 28.4 (26.9 to 28.8) |
| `identity`, worst epoch in ms | 32 (32 to 35) | 40 (38 to 40) |
| `identity`, load in s | 7.6 (7.6 to 7.7) | 7.6 (7.4 to 8.4) |

Later still, at the same scale. The host was short of CPU in the first run of c356d10, which gave
its slowest loads and worst epochs.

| Median (range) | cef0337 | c356d10 |
|---|--:|--:|
| `payments`, p50 in ms | 19.7 (18.4 to 20.9) | 20.7 (19.2 to 23.9) |
| `payments`, worst epoch in ms | 25 (22 to 26) | 27 (26 to 49) |
| `payments`, load in s | 17.7 (17.3 to 18.7) | 16.4 (15.3 to 25.0) |
| `identity`, p50 in ms | 24.7 (23.7 to 30.7) | 28.7 (27.9 to 29.8) |
| `identity`, worst epoch in ms | 38 (28 to 49) | 42 (37 to 50) |
| `identity`, load in s | 7.6 (7.3 to 8.4) | 8.0 (7.2 to 11.9) |

Since then, each entry waits until [a majority has synced its commit](bugs/two-resumed-nodes-elect-a-false-entry.md).
That is another round trip and another sync for a batch, for a close and for an announcement:

| Median (range) | cef0337 | da3ce09 |
|---|--:|--:|
| `payments`, p50 in ms | 19.0 (17.8 to 19.4) | 23.6 (22.7 to 24.2) |
| `payments`, worst epoch in ms | 26 (24 to 27) | 34 (33 to 34) |
| `payments`, load in s | 15.5 (15.4 to 18.6) | 15.5 (15.3 to 17.1) |
| `identity`, p50 in ms | 23.0 (22.7 to 24.4) | 30.3 (28.0 to 31.9) |
| `identity`, worst epoch in ms | 29 (29 to 30) | 39 (37 to 45) |
| `identity`, load in s | 7.5 (7.1 to 7.6) | 7.4 (7.4 to 7.9) |

Now each write to the log also [renames its witness, and syncs that](bugs/folder-overwritten-after-a-burst-votes.md):

| Median (range) | cef0337 | 9612394 |
|---|--:|--:|
| `payments`, p50 in ms | 20.5 (18.4 to 21.1) | 26.7 (26.2 to 28.0) |
| `payments`, worst epoch in ms | 29 (26 to 30) | 37 (35 to 40) |
| `payments`, load in s | 18.3 (18.0 to 21.0) | 18.2 (17.0 to 19.7) |
| `identity`, p50 in ms | 25.7 (25.2 to 25.8) | 34.0 (31.8 to 38.6) |
| `identity`, worst epoch in ms | 32 (31 to 33) | 44 (42 to 47) |
| `identity`, load in s | 8.5 (7.5 to 8.6) | 8.4 (7.8 to 10.0) |

Work on the open epoch no longer overlaps the last closed one, even if it has batches. The host was short of CPU in two
of the later runs.

| Median (range) | cef0337 | 8ffcc1b |
|---|--:|--:|
| `payments`, p50 in ms | 18.9 (18.6 to 19.5) | 27.8 (26.2 to 28.0) |
| `payments`, worst epoch in ms | 24 (23 to 33) | 36 (35 to 36) |
| `payments`, load in s | 15.9 (15.7 to 17.0) | 17.2 (16.4 to 17.8) |
| `identity`, p50 in ms | 25.2 (23.4 to 25.8) | 35.1 (32.0 to 36.8) |
| `identity`, worst epoch in ms | 32 (32 to 32) | 46 (39 to 49) |
| `identity`, load in s | 7.8 (7.2 to 8.6) | 8.8 (7.7 to 9.4) |

Last, the witness also holds a copy of each write:

| Median (range) | cef0337 | de83fbd |
|---|--:|--:|
| `payments`, p50 in ms | 19.8 (19.6 to 21.2) | 28.1 (26.2 to 28.1) |
| `payments`, worst epoch in ms | 25 (24 to 26) | 36 (35 to 36) |
| `payments`, load in s | 17.3 (17.3 to 18.5) | 16.6 (15.9 to 17.0) |
| `identity`, p50 in ms | 24.5 (23.6 to 25.4) | 37.5 (33.8 to 39.1) |
| `identity`, worst epoch in ms | 32 (29 to 34) | 53 (48 to 62) |
| `identity`, load in s | 8.3 (7.2 to 8.9) | 7.8 (7.7 to 8.8) |

So an epoch takes 8 to 13 ms longer than it did at cef0337. Part of that is the
[commit of its announcement](bugs/honest-force-contradicts-an-announcement.md), but we did not time the fixes apart. A
commit costs more on many machines, or on slower disks, and that has not been measured.

## From cef0337: formats

**Nothing that cef0337 wrote is read.** A node, and `salvage`, refuse its data folders with one line and leave them
untouched. So does the Kafka connector its progress. Nodes of the two builds do not connect. There is no upgrade but to
send the input to a new cluster.

The same goes for the data folders and the nodes of d53f762, since the log's stamp, the ledger's commands and state,
heartbeats and fetches have changed again. And for those of 25b3de7: the ledger now plans a cut that it used to refuse,
and nodes have messages for detours and for reading back. And for those of 6e77a06: requests are marked, resumes are
counted, a job change keeps its checkpoint, and heartbeats say how far a member has read. The formats are now 15 for the
disk, 14 for the ledger and 24 for the wire. Not every change raised a format number, so builds from in between must not
be mixed either.

The API has gained `?follows=` with `409 batch-ahead`, `same_rows` in a `410`, and the votes `idle=starting` and
`idle=left`. A session's name now holds the cluster's id. A workload may be framed, and `init` leaves a permit for
`form`. A handover may answer `409 reading-back`, and the status has `next_node_id`. A handover may name the `resumes`
that `GET /v1/build/resume` gave.

## From cef0337: availability

- Nothing is announced without a leader, even with two replicas.
- Status, and whatever asks for "the latest epoch", waits for a round trip to a majority.
- A data folder that was copied has no vote until it has caught up. If that leaves no majority, it takes `vouch`.
- After two faults in a checkpoint, input was
  [refused for 8 to 9 s at scale 0.04, and 16 to 24 s at 0.1](worst-recovery.md). A load without a fault met no refusal
  that `status` showed.
- Input for later epochs gets an eighth of the room, and a batch that could never fit gets `413`.
- Small nodes still [refuse input somewhat sooner](bugs/small-node-refuses-input-that-fits.md) than they did, and run
  closer to their budget.
- Input waits for a checkpoint once [10 s of work is unsaved](bugs/each-recovery-is-longer-than-the-last.md): for the
  rest of a replay, and up to 15 s more. [One load](bugs/failure-after-a-load-in-several-epochs.md) took 77 s, where it
  had taken 49. Epoch numbers stop following the clock in a stall.
- A node with [lossy links](bugs/lossy-minority-stalls-every-epoch.md) has no workers until 40 s after they recover, and
  sends up to 1 MB a second of test traffic meanwhile. A clean cut of a few seconds can pass for such loss. While
  [most pings wait in queues](bugs/congestion-passes-for-a-lossy-node.md), a link that loses under 10% is kept 10 s
  longer.
- On [links that are backed up](bugs/shared-load-causes-an-election-or-a-generation.md), a hung leader is replaced up to
  4 s later, and that lasts [longer after them](bugs/lossy-links-cost-a-needless-election-or-generation.md). While a
  node takes late uploads, a hung disk shows after 6 s and not 1.5, and a broken link after 10 s and not 3.5.
- A lost disk rejoins two round trips later. A start syncs all that it finds, and waits 5 s for a block that cannot be
  read.
- Each write to the log [syncs its folder too](bugs/folder-overwritten-after-a-burst-votes.md), beside the file. That
  adds about 1 ms to an acknowledgement. It also writes and syncs a copy in the witness, in the same round.
- A node of under 1 GiB [keeps no free memory](bugs/tiny-node-acknowledges-more-than-it-can-close.md), for about a fifth
  more CPU. One of under 2 GiB [pays nearly as much](bugs/many-cores-make-a-small-node-refuse-input.md) in a cluster
  that has a node without workers.
- Work on the open epoch [waits for the last closed one](bugs/failure-after-a-load-in-several-epochs.md), and with over
  10 s of work unsaved, for its close or a cut.
- Around an election, [a batch that fails is `unknown`](bugs/salvage-keeps-an-unpinned-batch-that-was-refused.md), where
  it was refused with a reason.
- A checkpoint that [did not fit](bugs/state-outgrows-the-disks-unannounced.md) is repeated ever more seldom, down to
  once an hour, until the disks have more room.
- A flapping node [costs a spare replica a restore](bugs/one-replica-runs-though-all-nodes-are-ready.md) each time. The
  leader [pings removed nodes](bugs/removed-node-never-stops.md) for ever, and counts a dropped message each second.
- On the grid, fragments [get round a dead relay](bugs/backfill-on-the-grid-sends-too-much.md) 0.4 to 3.4 s later.
- A handover, and a `resume` during one, waits until the nodes have read their fragments back, and is refused while data
  is unreadable. So is another aim for a resize whose copies may be the last.
- With nodes down, [less input fits](bugs/bare-majority-has-no-room-for-a-checkpoint.md) on tight disks: in one test 8.8
  MiB where 11 had, and in another 0.8 for 5. A resize on tight disks may wait 30 s for a checkpoint that never comes.
- A member keeps up to 16 MiB of the batches that it has fed early, and a node has as many threads again for saving and
  restoring.
- With several replicas, a member [holds each batch](bugs/each-replica-lacks-a-lost-batch.md#two-batches-of-one-epoch)
  until all of its replica has read as far. So it feeds at most about 100 MiB/s of one epoch, and only 16 MiB more while
  there is no leader. The figures above are with one replica.
- The ballast [grows with the log](bugs/quota-stops-a-large-log.md), from 8 MiB to at most 128.
- A node on a poor link [goes round it](bugs/node-with-no-sound-detour-serves-nothing.md), and has no workers meanwhile.
- A change of nodes waits until its copies have been read back, and on tight disks for a checkpoint.
- To form again, or from a copy of the folder, takes `form --force`. Folders that `salvage` makes for other hosts take
  `vouch`.
- `salvage` [leaves out the last pinned batches](bugs/salvage-keeps-a-batch-that-was-refused.md) that it cannot confirm,
  even if they were acknowledged, and opens their epoch again. A salvaged cluster rations sessions that lack its id.
- A node stops, and needs a restart, when its job overflows the stack or its hypervisor reports a snapshot.
- A command waits up to 1 s for a silent node. A `replay --part` that is run again alone takes 10 s longer.
- The Kafka connector stops where it cannot prove what was applied. That includes
  [some elections](bugs/kafka-skips-records-that-replace-lost-ones-and-expire.md) that lost nothing, of a partition
  whose records have all expired.

### At a6da9d39

The same script ran a6da9d39 against b7f5093d, in turn, three times each and with no warm-up, on 32 cores (virtual, AMD
EPYC). **The bulk load takes a fifth longer, with over twice the CPU and nearly twice the memory. The median ordinary
epoch is 5 to 7% slower.** That is much as at 8427f616. The load took five epochs, where b7f5093d took one.

The host's noise may be part of the epochs' cost: the cores waited 1.6, 0.8 and 3.7 s in the runs of b7f5093d, but 7.9,
15.8 and 8.3 s in those of a6da9d39. The run with the longest waits had the worst epoch. But 8427f616 was slower too,
and of the five rows of latency, the ranges overlap only for the p50 from when a close is due.

`tidewater check` passed, and all six runs agreed on the 65 digests of the epochs and on the bulk load's last,
`6a86189760e58b98`. Nothing was refused during the epochs, and no batch of the bulk load.

| | b7f5093d | a6da9d39 | Ratio |
|---|--:|--:|--:|
| From the reply to a close to the announcement, p50 in ms | 55.0, 51.4, 54.7 | 59.2, 57.5, 55.2 | **1.05** |
| The same, at worst | 63.3, 60.1, 63.1 | 69.3, 81.9, 65.5 | 1.10 |
| From when a close is due to the announcement, p50 in ms | 71.1, 64.5, 69.2 | 75.9, 73.8, 69.9 | **1.07** |
| The same, p90 | 75.8, 71.0, 74.9 | 81.8, 82.5, 79.1 | 1.09 |
| The same, at worst | 79.7, 76.5, 79.2 | 85.2, 107.4, 81.9 | 1.08 |
| Times that the checkpoint was seen to advance | 61, 61, 62 | 62, 61, 61 | |
| The nodes' CPU during the epochs, s | 301.5, 287.9, 306.7 | 325.8, 323.4, 314.3 | 1.07 |
| The sum of the 16 nodes' peak memory, MiB | 6,782, 6,999, 6,883 | 6,972, 6,972, 6,951 | 1.01 |
| The initial graph, sent by `bench`, s | 9.3, 8.8, 9.0 | 9.3, 9.0, 9.2 | 1.02 |
| Replies of `429` during the initial graph | 1, 7, 3 | 3, 7, 12 | |
| The bulk load, s | 12.65, 11.70, 12.83 | 15.18, 15.18, 15.98 | **1.20** |
| Its nodes' CPU, s | 71.6, 63.1, 71.8 | 152.4, 149.2, 161.6 | **2.13** |
| Its largest node's peak memory, MiB | 829, 831, 830 | 1,536, 1,553, 1,459 | **1.85** |
| The sum of its nodes' peak memory, MiB | 2,249, 2,237, 2,270 | 4,315, 4,443, 4,222 | **1.92** |
