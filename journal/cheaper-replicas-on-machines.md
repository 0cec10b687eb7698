# Cheaper replicas on real machines

**Measuring and testing.** What `ordinary` graphs cost on 16 real machines and more, as the job and its checkpoints
became cheaper.

## The first question

Checkpoints are half the size, no ordinary event adds a round, and an announcement takes one round of the ledger. Do 16
machines of 4 cores now keep up with `ordinary` at scale 1, with one replica? If not, where does their time go? Local
nodes have neither the cost of a packet nor the memory for that graph.

**They do not.** These are single runs of `3d74bdd0` in the `quick` profile, with 64 workers and four machines that
feed. Their digests were not checked. CPU and bytes include the end of the load's save.

| Seed | Epochs | The first two, ms | Behind at the end, s | µs a change | Bytes a change: job; checkpoints |
|--:|--:|--:|--:|--:|--:|
| 8101 | 60 | 346, 438 | 52 | 23 | 213; 547 |
| 8102 | 30 | 292, 547 | 27 | 26 | 233; 488 |

- Once behind, an epoch took about 1.6 s. Applying, solving and compacting came one after another, and each waited for
  its slowest worker. The machines were 31% in user code, 24% in the kernel and 35% idle.
- Both runs lost 7 to 8 s at epoch 14, while input waited for a save.
- Solving took 300 to 500 ms. A worker could send only 16,384 probes ahead, whatever its size, and with 64 workers each
  had eight times its usual share. We had only ever counted rounds with small workers.
- One step of a save held a worker's thread for up to 200 ms.

## The second question

Changes are now applied beside compaction, the probes sent ahead follow a worker's size, and saves are smaller. Do the
same 16 machines keep up with seed 8101 at scale 1? If not, do they at scale 0.5?

**They keep up at scale 0.5, but not at scale 1.** These are single runs of `04848702` in the `quick` profile, with one
replica of 64 workers. That commit has what is now `experiments/catching-up.patch`. All 120 digests were right. CPU and
bytes again include the end of the load's save.

| Scale | Load, s | The first two, ms | p50 / worst, ms | Over 300 ms, of 60 | µs a change | Bytes a change: job; checkpoints |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 69 | 276, 266 | 29,769 / 44,723 | 58 | 21 | 163; 410 |
| 0.5 | 35 | 202, 218 | 201 / 372 | 3 | 23 | 169; 590 |

- At scale 1 the cluster ended 45 s behind, against 52 before. The job and the checkpoints each sent a quarter less.
- It was 4.7 s behind at epoch 13. Epochs 14 and 15 then lost 18 s while their input waited, against 7 to 8 s before.
  After that an epoch took 1.5 s on average. `status` named the CPU as the limit on 14 nodes, and the network on 7.
- The host stole about 38% of one machine's time, and 7% of the median one's. So this pair of runs cannot say what the
  changes gained in time.

## The third question

What are p50 and p99 on `ordinary` at scale 1, on 128 machines with default settings, and what is on the critical path?
How long is the stall after the largest minority is lost? The target is set at that size, and one machine cannot show
what it costs to wait for the slowest of 128.

**The target is missed, and every run fell behind.** These are single runs of a release build of `04848702`, on the same
128 machines and four that feed. The seeds were drawn at random beforehand. All 305 digests were right.

| Seed | Replicas; workers | Rows loaded | Load, s | Epochs | p50 / p99 / worst, ms | Over 300 ms | First epoch over 1 s |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 88638 | 2; 512 | 240M | 52 | 1 to 50 | 278 / 776 / 776 | 19 | |
| | | | | 1 to 100 | 583 / 11,314 / 11,454 | 69 | 53 |
| 50738 | 3; 168 | 365M | 79 | 1 to 50 | 338 / 484 / 484 | 40 | |
| | | | | 1 to 100 | 466 / 30,508 / 30,634 | 90 | 52 |
| | | | | 1 to 120 | 3,067 / 34,859 / 34,969 | 110 | |
| 19278 | 2; 512 | 292M | 56 | 1 to 45 | 15,921 / 25,144 / 25,144 | 45 | 5 |
| | | | | 1 to 85 | 22,814 / 148,283 / 148,283 | 85 | |

The last 20 epochs of seed 50738 ran while traces were read, and the last 40 of seed 19278 ran on 65 machines. The seeds
differ, so the runs do not say whether three replicas are better than two.

| Seed | µs a change | Bytes a change: job; checkpoints; input | Peak memory of a node, GiB |
|--:|--:|--:|--:|
| 88638 | 64 | 491; 549; 151 | 2.3 |
| 50738 | 89 | 623; 562; 172 | 4.3 |

The hosts stole 7 to 10% of the median machine's time, about 35% of one machine's in ten, and 50 to 70% of the worst
one's. The median machine was 40 to 50% idle.

### The critical path

These few epochs are all that we read from before the runs fell behind, and one from just after. Times are in ms.
*Other* is resting and syncing.

| Seed | Epoch | In all | Computing | Descheduled | Queued | In flight | Other | The longest on one node |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 88638 | 21 | 214 | 46 | 18 | 30 | 102 | 19 | 25 |
| | 36 | 309 | 28 | 66 | 47 | 158 | 11 | 77 |
| | 55 | 3,145 | 291 | 240 | 1,263 | 1,314 | 37 | 1,779 |
| 50738 | 26 | 441 | 106 | 112 | 46 | 153 | 24 | 173 |
| | 41 | 431 | 74 | 97 | 42 | 203 | 15 | 109 |
| | 51 | 466 | 108 | 126 | 65 | 147 | 20 | 132 |

- An epoch that is not behind is a chain of about 50 to 75 messages, at 2 to 3 ms each. Most are the job's small
  records.
- In the two such epochs with default settings, the winning replica finished applying after about 120 ms. Solving took
  58 and 155 ms more, and the announcement 32 to 40.
- With 168 workers, single steps are long. In epoch 26, two steps of applying held one node for 97 ms, of which 69 were
  descheduled. Two steps at the start of solving held it for 41 ms.

### How the runs fell behind

- **Seed 88638.** Replica 1 was moved off a slow node at about epoch 41. At about epoch 53, node 122 of replica 0 began
  to lose two thirds of its time, and it held 1.8 s of epoch 55's path. It was never relieved, though replica 1 was
  moved a second time. Input then waited 8 s at epoch 65.
- **Seed 50738.** Input stalled first: one producer's for 1 to 5 s in epochs 52 to 59, and for 17 s in epoch 75. At
  about that epoch, a moved replica had to start from epoch 44, so the checkpoint was some 30 epochs old.
- **Seed 19278.** Each replica had a node that lost over half its time. Only replica 1 was moved, and replica 0 kept
  nodes 32 and 114 until the freeze. At epoch 42, `status` showed that input was refused until the next checkpoint.
- We infer that the waits of the first two runs were that same refusal, which is not logged.
- One replica sends nearly all of the checkpoints. With seed 88638 that was replica 1, which was moved twice.
- The first two runs each had an election with no fault. The load of seed 50738 was also refused on and off for 15 s, by
  a forecast of up to 18.5 GiB for one node. No node used over 4.3 GiB.

### The stall

We froze 63 machines, with the leader, when epoch 45 of seed 19278 was announced. The cluster was then 25 s behind, so
this is not the stall of a healthy cluster. The next announcement came 10.8 s later. Gaps of 19.4 s and 17.6 s followed,
before epochs 50 and 58, while input waited. The survivors took 4.1 s an epoch on average, and sent about 2,000 bytes of
checkpoints and repairs for each change of the run.

### What to try next

Relieve a slow node in every replica, and not only in one. Then find why saves trail by tens of epochs while the
announcements keep up. We infer that those two set the p99. A p50 well under 300 ms needs fewer messages in a row as
well.

## Earlier runs, of release 63785029

These graphs were written without sight of the job, and are not in this repository. `ordinary` draws graphs like the
wallet app's and the payroll. Two or three digests were checked in each run at scale 1. Other tenants took 0.3 of the
median machine's 4 cores, one core of one machine in ten, and two of the worst.

| Machines × cores | Graph | Epochs | p50 / worst, ms | Over 300 ms | Load, s |
|---|---|--:|--:|--:|--:|
| 128 × 4 | One like `identity` | 50 | 305 / 491 | 26 | 77 |
| | A wallet app's | 33 | 1,258 / 9,240 | All | 98 |
| | | 98 | **Fell 66 s behind** | All | 67 |
| | A payroll | 98 | **Fell 150 s behind** | All | 72 |
| 16 × 4, one replica | A payroll | 71 | Fell 144 s behind | | |
| 8 × 4, one replica | A payroll at scale 0.5 | 49 | Fell 21 s behind | | |

- **The graph is the main cause.** Release b7f5093d was late in every epoch of the wallet app's too. Such graphs need 4
  to 7 barriers after a close, where the tuned ones need 2, and each barrier waits for the slowest machine.
- **A cluster that is behind stays behind,** though its median node uses one core of four. It refuses input until a
  checkpoint is saved, and saves slowly because it is behind.
