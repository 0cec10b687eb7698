# The record of runs

**Measuring and testing.** Not a decision: every measurement of the whole system, with its commit and its command.

Every measurement of the whole system that we have kept, each with its commit and its command. A section describes its
own moment, so what it calls unfixed may have been fixed since. [docs/performance.md](../docs/performance.md) has the
current figures.

Latency runs from the instant at which an epoch is due to close until a client has its announcement.
[performance.md](../docs/performance.md#the-target-and-what-is-timed) says how it is timed and checked. Durable
acknowledgements and checkpoints are on in every run.

## On many machines

The target is scale 1 on 128 machines of 4 cores, at p99 ≤ 300 ms. **[With segments](#with-segments) it is narrowly
missed:** 4 epochs of 140 were late. All the later sections are of the ranked trees, which met it at `e010b61` and
missed it on busier hosts, where [replicas were restarted needlessly](#on-128-machines).

### With segments

At `fdb098e`, on virtual machines of 4 cores and 16 GiB with TLS, and 512 workers at scale 1. Other machines made the
load. Each row is one run, and every digest was checked and right. No run on 128 had a needless generation.

| Machines, replicas | Graph, seed | Epochs | p50 / worst, ms | Over 300 ms | Until the close is acknowledged, p50 | Load, s | Peak of a replica, GiB |
|---|---|--:|--:|--:|--:|--:|--:|
| 128, two | `payments`, 711 | 70 | **211 / 411** | 3 | 57 | 78 | 112 |
| 128, two | `identity`, 712 | 70 | **240 / 306** | 1 | 59 | 35 | 85 |
| 64, one | `payments`, 701 | 30 | 161 / 230 | 0 | 47 | 80 | 105 |
| 64, one | `payments` in bursts, 701 | 20 | 414 / 654 | 20 | 110 | 79 | 105 |
| 64, one | `identity` in bursts, 712 | 20 | 378 / 448 | 20 | 71 | 35 | 84 |
| 64, one | `ladder`, 715 | 22 | 146 / 178 | 0 | 17 | 69 | 83 |
| 64, one | `twins`, 713 | 22 | 292 / 699 | 9 | 57 | 69 | 95 |
| 64, one | `tree`, 714 | 22 | 387 / 704 | 17 | 53 | 56 | 80 |
| 64, one | `hub-loss`, 716 | 22 | **2,131 / 4,635** | 18 | 59 | 59 | 98 |

`hub-loss` takes 210 to 270 ms until the hub drops its 5M links in epoch 5. It is then about 2 s behind, and 4.5 s once
they have returned in epoch 15.

```text
tidewater init cluster --hosts "$HOSTS" --workers 512 --replicas 2 --epoch-every manual
scripts/machine-bench.py cluster --hosts "$HOSTS" --index "$I" --feeders 4 --epochs 70 --data "$DATA" --out "$OUT" -- --shape payments --scale 1 --seed 711
tidewater check part-*.jsonl
```

Against the ranked trees at `2154db2`, on 16 such machines with two replicas of 64 workers, at scale 0.125 for 40
epochs. Each pair ran on machines of its own, one after the other, in alternating order. Figures are p50 / worst in ms,
and then the load in s.

| Graph, seed | Ranked trees | Segments |
|---|--:|--:|
| `payments`, 720 | 44 / 73, 33 | 62 / 76, 46 |
| `payments`, 721 | 47 / 79, 40 | 66 / 86, 44 |
| `payments`, 722 | 64 / 83, 40 | 70 / 91, 53 |
| `identity`, 723 | 60 / 94, 21 | 81 / 119, 24 |
| `identity`, 724 | 71 / 89, 29 | 94 / 134, 22 |
| `identity`, 725 | 57 / 74, 19 | 74 / 94, 19 |

And on one quiet machine of 32 cores, as one node, at scale 0.1 for 40 epochs, alternately. The last figure is the peak
of memory in GiB.

| Graph, seed | Ranked trees | Segments |
|---|--:|--:|
| `payments`, 811 | 11 / 16, 27, 6.1 | 20 / 27, 33, 7.9 |
| `payments`, 812 | 12 / 20, 32, 6.0 | 21 / 37, 43, 7.9 |
| `payments`, 813 | 9 / 18, 26, 6.2 | 20 / 24, 32, 8.0 |
| `identity`, 811 | 18 / 24, 17, 5.2 | 24 / 36, 13, 7.0 |
| `identity`, 812 | 17 / 31, 18, 5.3 | 24 / 36, 15, 6.9 |
| `identity`, 813 | 13 / 31, 15, 5.2 | 23 / 37, 14, 6.8 |

At `651ce21`, three more such clusters of 16 ran `payments` (seeds 730 to 732), and had seven nodes frozen for good
after 17, 42 and 51 epochs. The latest epoch then took 8.9, 15.7 and 14.9 s, and latency was back under 300 ms after 13,
26 and 24 epochs. Every digest was right. Before the fault, p50 was 110 to 140 ms, twice the figure above. Acknowledging
and computing were both slower, and no commit between had touched the records' path, so we think that the hosts were
busier.

Memory levels off. Over 2,000 epochs of `payments` at scale 0.004, all right, a node's resident size was 633 MiB after
the load, 647 by epoch 1,000, and 653 from epoch 1,400 on. Its checkpoint stayed at 93 to 96 MB from epoch 400.

```sh
scripts/shapes.py new=target/release/tidewater --shapes payments identity --scale 0.1 --epochs 40 --seeds 811
```

### On 128 machines

Virtual machines of 4 cores and 16 GiB, with 512 workers, two replicas and TLS, at scale 1. Other machines made the
load. Each row is one run. The first two were measured independently, on graphs like ours, with five to eight digests
checked. In the rest, which ran one after another on the same machines, every digest was checked and right.

| Program | Graph, seed | Epochs | p50 / worst, ms | Epochs lost to a restart | p50 / worst of the others | Load, s | Peak of both replicas, GiB |
|---|---|--:|--:|---|--:|--:|--:|
| `e010b61`, on another day | like `payments` | 120 | **151 / 255** | None | | | |
| The same | like `identity` | 120 | **217 / 288** | None | | | |
| `e010b61` | `payments`, 611 | 50 | 147 / 8,212 | 1 to 13 | 142 / 217 | 76 | 164 |
| `6a94f51` | `payments`, 611 | 50 | 218 / 357 | None | | 76 | 167 |
| `20e054a` | `payments`, 611 | 63 | 182 / 14,690 | 1 to 21, and the last | 166 / 209 | 91 | |
| [Segments](segments.md) | `payments`, 611 | 60 | 476 / 6,091 | 4 to 25 | 420 / 692 | 98 | 230 |
| Segments | `twins`, 613 | 30 | 4,263 / 7,603 | 5 to 30 | 451 / 721 | 94 | 188 |

**The long stalls are the leader's doing, and are not yet fixed.** It took nodes for
[stragglers](stragglers.md) and started their replica again without them, one node at a time: 9 to 40
generations in a run, with no node failing. They came in bursts, as a load began and while a replica was being restored,
which suggests that it mistakes the cluster's own traffic for a slow network. In four runs both replicas were restoring
at once. In the fifth, one was catching up for most of the run. We ended the run of `20e054a` early, just as another
burst began. So these runs cannot show whether the later commits are slower than `e010b61`.

Every run of segments on this page had a patch that keeps free memory,
which makes it faster and larger. On 60 such machines, `payments` (seed 601) had 152 / 397 ms at `6a94f51`, and 371 /
590 with segments.

```text
tidewater init cluster --hosts "$HOSTS" --workers 512 --epoch-every manual
scripts/machine-bench.py cluster --hosts "$HOSTS" --index "$I" --feeders 4 --epochs 50 --data "$DATA" --out "$OUT" -- --shape payments --scale 1 --seed 611
tidewater check part-*.jsonl
```

### On 30 machines, with more checkpoints

At `47c518e`, set up as [below](#on-30-machines-of-8-cores), on another 30 such machines. Their hosts were busier: the
median machine lost 0.6 to 0.8 of a core, and the worst 3.6. Each column is one run, and every digest was checked and
right.

| Scale 1, 1,000 epochs; p50 / p99 / worst, in ms | `payments` | `identity` |
|---|--:|--:|
| **Latency** | **107 / 224 / 283** | **148 / 239 / 308** |
| Until the close is acknowledged | 32 / 105 / 167 | 59 / 112 / 190 |
| From then until the announcement | 70 / 173 / 217 | 85 / 175 / 230 |
| Worst of the 26 epochs in which the largest ring's smallest account arrives or leaves | 190 | 214 |
| Worst of the 24 in which the hot account joins or leaves another ring | 177 | 240 |
| A node's CPU, median / busiest, % of one core | 195 / 214 | 210 / 278 |
| Memory of each replica, as the sum of its nodes' peaks, GiB | 60.8, 62.5 | 56.1, 59.2 |
| Checkpoint at the end, GB, and epochs between them | 21; 21 to 38 | 22; 22 to 42 |

![Latency by epoch on 30 machines, with more checkpoints](plots/30-machines-again.svg)

**Both are slower than at `876f93d`,** whose p99 was 115 and 184 ms. This commit
[saves checkpoints sooner and less courteously](checkpoint-age.md). The two did not run side by side, so we
cannot say how much is that, and how much the hosts.

**Recovery.** At the end of each run, 13 of the 28 nodes were frozen and their data deleted, the leader among them.
Every later digest was right.

| | The fault came | Age of the checkpoint, epochs | Latest of any epoch | Back within 300 ms |
|---|---|--:|--:|---|
| `payments`, seed 322 | At epoch 1,002, as in the run that failed below | 30 | **22.1 s** | After 30 s |
| `identity`, seed 421 | 19 epochs into a save | 59 | **26.7 s** | Still 7 s behind when the run ended, 29 epochs later |

The first repeats the failed run with the same seed, length and lost nodes, but it happened to fall just after a
checkpoint was sealed. The second was aimed at a bad moment. In these runs the checkpoint was 39 epochs old at the
median and 73 at most, and an epoch takes about a quarter of a second to replay. **So we estimate up to 33 s in the
unluckiest 1 or 2% of moments,** which would miss the promise. While over 20 epochs were unannounced, input was refused,
for up to 7 s.

```text
tidewater bench --to "$NODES" --part "$I/8" --shape payments --scale 1 --epochs 1045 --seed 322 --no-check --json > "part-$I.jsonl"   # identity: 1055 epochs, seed 421
```

### On 30 machines of 8 cores

Earlier, at `876f93d`. The machines were virtual, with 32 GiB each, about 2 ms apart, and their network tunnels used
those same cores. The median one lost a third of a core to other tenants of its host, and the worst nearly 3. Two of
them generated the load. The other 28 ran two replicas, as is the default, each of 512 workers, with TLS. Each column is
one run, and every digest was checked and right.

| Scale 1, 1,000 epochs; p50 / p99 / worst, in ms | `payments` | `identity` |
|---|--:|--:|
| **Latency** | **71 / 115 / 231** | **119 / 184 / 266** |
| Until the close is acknowledged | 36 / 71 / 98 | 35 / 74 / 178 |
| From a node's close until the quicker replica is done | 35 / 71 / 151 | 81 / 137 / 174 |
| … until replica 0 is done, in the 702 epochs sampled | 41 / 151 / 220 | 80 / 147 / 184 |
| … until replica 1 is | 37 / 166 / 224 | 127 / 409 / 462 |
| Worst of the 26 epochs in which the largest ring's smallest account arrives or leaves | 108 | 158 |
| Worst of the 24 in which the hot account joins or leaves another ring | 117 | 184 |
| Loading and saving epoch 0, s | 88 | 87 |
| A node's CPU, median / busiest, % of one core | 178 / 218 | 233 / 280 |
| Memory of each replica, as the sum of its nodes' peaks, GiB | 61.0, 61.2 | 56.6, 60.4 |
| Checkpoint, GB, and epochs between them | 21; 31 to 46 | 22; 18 to 53 |

![Latency by epoch on 30 machines](plots/30-machines.svg)

**The second replica matters.** Replica 1 alone would have missed the target for `identity`. With bare sockets on the
same machines, 40 barriers took 300 ms at the median, and one message making 40 hops 63 ms.

One fix to the client came after that. At `febc250`, 100 epochs on the same machines had 87 / 179 / 186 ms for
`payments` and 97 / 155 / 162 for `identity` (seeds 322 and 341), with every digest right.

Shorter runs on the same machines, one each, with every digest right:

| p50 / worst, ms | Epochs | `payments` | `identity` | Seeds |
|---|--:|--:|--:|---|
| Twice the rate (`--rate 2`). Both kept up. | 40 | 105 / 259 | 147 / 229 | 326, 325 |
| Four times the rate | 40 | 154 / 268 | 3,195 / **3,850** | 328, 329 |
| Each epoch in one burst (`--burst`) | 30 | 273 / **407** | 300 / **608** | 324, 323 |

**Recovery.** At the end of a run, 13 of the 28 nodes fell silent and lost their data. Every later digest was right.

| Run | The leader was lost | Age of the checkpoint, epochs | From the fault to the stalled epoch's announcement | Latest of any epoch | Back within 300 ms |
|---|---|--:|--:|--:|---|
| `identity`, above | No | 42 | 22.5 s | 21.6 s | After 34 s |
| `payments`, above | Yes | 61 | 26.4 s | **40.0 s** | Not in the 43 epochs left |
| `payments`, at `febc250` | Yes | 38 | 21.0 s | 21.1 s | After 28 s |

The 40 s was [a bug in the client](crowded-machines.md#a-client-that-kept-leaving-the-living), which
`febc250` fixes. The last row repeats that fault with the same seed and nodes, but after 104 epochs, and so with a
younger checkpoint. A checkpoint could then be 100 epochs old, and we estimated 40 s at the unluckiest moment.
[The full repeat](#on-30-machines-with-more-checkpoints) came later.

```text
tidewater init cluster --hosts "$HOSTS" --workers 512 --epoch-every manual       # then `tidewater node` on each host, and `tidewater form cluster`
tidewater bench --to "$NODES" --part "$I/8" --shape payments --scale 1 --epochs 1045 --seed 322 --no-check --json > "part-$I.jsonl"   # identity: seed 321
tidewater check part-*.jsonl
```

Each node's `GET /v1/timings` gives the breakdown of its recent epochs.

**What we would try next,** in order: 64 and 128 machines of 4 cores; restoring old feeds last, so that recovery is safe
at any moment; and fewer hops, since a typical `identity` epoch still takes 23.

### On 20 machines of 8 cores

Earlier, at `311b2dd`. The machines were virtual, with 32 GiB each, about 2 ms apart, and their network tunnels used
those same cores. That is under a third of the target's cores. Their hosts were busy: the median machine lost 0.3 to 0.4
of a core to other tenants, and the worst nearly 4. There were 512 workers, one replica, and TLS. Eight of the machines
also generated the load. Each column is one run, and every digest was checked and right.

| Scale 1, p50 / worst in ms | `payments` | `identity` |
|---|--:|--:|
| Epochs, and those over 300 ms | 120, 1 | 150, 41 |
| **Latency, p50 / p99 / worst** | **104 / 274 / 374** | **226 / 544 / 553** |
| Worst epoch in which the largest ring's smallest account arrives or leaves | 120 | **305** |
| Worst in which the hot account joins or leaves another ring | **374** | **408** |
| Until the close is acknowledged | 40 / 115 | 51 / 130 |
| From a node's close until the late changes' links are mended | 42 / 209 | 92 / 426 |
| … until the epoch is complete | 65 / 329 | 166 / 509 |
| Loading and saving epoch 0, s | 84 | 71 |
| A node's CPU, median / busiest, % of one core | 202 / 247 | 212 / 269 |
| What a machine sends, median, MB/s | 99 | 82 |
| Memory of all nodes, GiB | **77** | **71** |

![Latency by epoch on 20 machines](plots/20-machines.svg)

Most of what a machine sends is checkpoints, which at this size are saved without a break. In `identity`'s slow epochs
the time is in mending, and in a tenth of all its epochs the [early pass](early-cut-off.md) ran well past the
close. We did not trace how much of that is the one machine that had half its cores. Memory is 9 and 22 GiB above
[one machine's](#on-one-machine), and over the aim of 64 for both.

**Recovery just misses.** After epoch 120 of the `payments` run we killed 9 of the 20 and deleted their data. The next
epoch was announced **30.8 s** after it was due, against a promise of 30. The 11 survivors then gained half a second on
each epoch, and were 3.7 s behind when the run ended, 55 epochs later. All the answers were right.

Shorter runs on the same machines, one each, with every digest right:

| p50 / worst, ms | Epochs | `payments` | `identity` | Seeds |
|---|--:|--:|--:|---|
| Twice the rate (`--rate 2`). Both kept up. | 40 | 117 / 338 | 171 / 277 | 236, 238 |
| Each epoch in one burst (`--burst`) | 30 | 249 / 387 | 411 / **11,570** | 235, 237 |
| The hot account, with 5M links, takes 10% (`--hot 0.1 --no-upheavals`) | 60 | 87 / 258 | | 234 |
| No hot account (`--hot none --no-upheavals`) | 60 | 75 / 195 | | 234 |

`identity` at twice the rate beat its own run at the usual rate, twenty minutes earlier, which shows how far the hosts
decide these figures. In its burst run the cluster relieved the machine that had lost half its cores, and with one
replica that stalled it for 11 s; until then the worst epoch had taken 629 ms. The hot account's worst epoch is **1.32
times** that without it, where the aim is 1.25. The busiest node's CPU was 1.12 times the median. With bare sockets on
these machines, 40 barriers took 137 ms, one message making 40 hops 56 ms, and 3.8M records running free 118 ms.

```text
tidewater init cluster --hosts "$HOSTS" --workers 512 --replicas 1 --epoch-every manual       # then `tidewater node` on each host, and `tidewater form cluster`
tidewater bench --to "$NODES" --part "$I/8" --shape payments --scale 1 --epochs 175 --seed 232 --no-check --json > "part-$I.jsonl"   # identity: 150 epochs, seed 231
tidewater check part-*.jsonl
```

### On 64 machines of 4 cores, earlier

At `47c9881`. The machines were virtual, with 4 cores and 16 GiB each, about 2 ms apart, and their network tunnels used
those same cores. Three of them lost 0.5 to 1.8 cores to other tenants of their hosts. There were 512 workers, one
replica, and TLS. Eight of the machines also generated the load. Each shape was run once, and every digest was checked
and right. With so few epochs, p99 is the worst. The `identity` run tried
[seven settings for pacing](pacing.md#with-the-real-job-on-64-machines) in rotation; the 12 epochs with that
commit's own had 258 / 523.

| Scale 1 on 64 machines, p50 / worst in ms | `payments` | `identity` |
|---|--:|--:|
| Epochs, and those over 300 ms | 48, 0 | 84, 30 |
| **Latency** | **140 / 257** | **266 / 1,153** |
| Worst of the epochs that rename the largest ring | 194 | 497 |
| Until the close is acknowledged | 39 / 83 | 26 / 53 |
| From a node's close until links are mended (*loosen*) | 48 / 126 | 100 / 783 |
| … until pieces are solved | 92 / 181 | 202 / 1,060 |
| … until the epoch is complete | 96 / 184 | 219 / 1,110 |
| Loading epoch 0, s | 57 | 47 |

![Latency by epoch on 64 machines](plots/64-machines.svg)

The commands were as above, with seeds 204 and 203. The floor with bare sockets, on another 64 such machines, was 233 ms
for 40 barriers, 50 ms for one message making 40 hops, and 168 ms for 3.8M records running free.

**Recovery missed too.** After epoch 48 of the `payments` run we killed 31 of the 64 and deleted their data. The first
stalled epoch was announced after 26 s, but later ones took up to 33 s, and the survivors had not caught up 47 epochs
later. All the answers were right. [Recovery has since been reworked](slow-recoveries.md).

## On one machine

One otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB, which also ran the producer.
Every epoch's digest was checked, and none was wrong. Times are in milliseconds.

### How large a graph it holds

One node, 32 workers, 100 epochs, one run each, at `9c71857`.

| Scale | Shape | p50 | p99 | Worst | Epochs over 300 | Smallest account arrives, leaves | Hot account joins, leaves | Epoch 0 | Memory: loaded, peak |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `payments` | 43 | 226 | 237 | 0 | 99, 46 | 69, 91 | 367 s | 53.3, **68.3 GiB** |
| 1 | `identity` | 85 | 263 | 277 | 0 | 99, 69 | 124, 110 | 173 s | 44.1, 49.5 GiB |
| 0.5 | `identity` | 40 | 110 | 148 | 0 | 55, 42 | 43, 82 | 78 s | 23.3, 25.8 GiB |

![Latency by epoch on one machine](plots/one-machine.svg)

The aims were a p99 of 300 ms at scale 0.25, and if possible at 1, in 64 GiB. Scale 1 held in these runs, but **do not
count on it**: on another seed, one commit earlier and with the machine often waiting for its host's cores, the worst of
70 `identity` epochs took 368 ms, and of 50 `payments` epochs 351. At `47c518e`, 100 epochs at scale 0.25 had 13 / 21 /
23 ms for `payments` and 20 / 32 / 34 for `identity` (seeds 441 and 442). The slowest epochs in the table are the first
three, which have no [last call](early-cut-off.md); after them the worst took 107 and 187 ms.

**`payments` misses the aim for memory** while a checkpoint is being saved, which on one machine is nearly always, and
it was still growing when the run ended ([why](rings-state.md#where-the-memory-goes)). Memory is the node's
resident size; `identity`'s feed would add about 3 GiB more by epoch 320. Checkpoints were 30.9 and 23.0 GB. Epoch 0
includes up to 20 s of waiting for its checkpoint, and in the `payments` run the machine waited 919 core-seconds for its
host.

Before [the work on the tail](rings-tail.md), at `dd248a9`, p50 / p99 at scale 1 were 139 / 374 and 223 /
519, the peaks 75.7 and 58.4 GiB, and loading was quicker: 234 and 112 s.

```sh
tidewater bench --shape payments --scale 1 --epochs 100 --seed 231    # identity: 232, and 233 at scale 0.5
```

### Before and after the fixes for lost data

Three nodes, `payments` at scale 0.05, 35 epochs, alternately. The fixes cost nothing that these runs can show.

| Commit | p50 / worst, three runs |
|---|---|
| `e010b61` | 12.7 / 14.7, 11.8 / 14.1, 11.4 / 12.8 |
| `4b0b03e` | 12.1 / 14.1, 12.1 / 16.1, 11.0 / 13.8 |

```sh
tidewater bench --nodes 3 --shape payments --scale 0.05 --epochs 35 --seed 701
```

### Before and after the work on the tail

One node, scale 0.25, 70 epochs, so p99 is the worst. The two commits ran alternately, on seeds 241, 242 and 243. In
each pair of shapes the machine waited 22 to 234 core-seconds for its host.

| Shape | | p50 | Worst | Peak memory, GiB | Epoch 0, s |
|---|---|--:|--:|--:|--:|
| `payments` | Before (`47c9881`) | 44, 53, 41 | 132, 91, 61 | 19.0, 22.6, 23.1 | 63, 64, 53 |
| | After (`9c71857`) | 22, 17, 17 | 45, 43, 41 | 15.8, 15.4, 15.6 | 104, 93, 96 |
| `identity` | Before | 87, 91, 87 | 180, 154, 140 | 16.2, 16.1, 16.2 | 34, 42, 30 |
| | After | 29, 27, 29 | 115, 90, 100 | 14.1, 14.3, 14.0 | 62, 49, 54 |

Epoch 0 takes longer. Up to 20 s of that is the wait for its checkpoint, which used to overlap the first timed epochs,
so some of the gain comes from that too. We have not traced the rest.

```sh
tidewater bench --shape SHAPE --scale 0.25 --epochs 70 --seed SEED
```

### Against the first version, and the peer

At `47c518e`. Scale 0.01, three node processes, 30 epochs, so p99 is the worst. The two versions ran alternately, on
seeds 431, 432 and 433.

| Shape | | p50 | Worst |
|---|---|--:|--:|
| `payments` | This version | 7, 7, 8 | **9, 12, 27** |
| | The first version (`1f219e0`) | 10, 10, 12 | 3,371, 3,256, 3,398 |
| | differential-dataflow, 32 workers, seed 432 | 516 | 3,601 |
| `identity` | This version | 8, 7, 9 | **12, 27, 12** |
| | The first version (`1f219e0`) | 19, 17, 19 | 66, 101, 96 |
| | differential-dataflow, 32 workers, seed 432 | 115 | 375 |

The gain is in the tail: 125 to 400 times for `payments`, and 4 to 8 for `identity`. The aim against
differential-dataflow was a tenth of its p99. On the same rows and cores, our worst run has a 130th of it for `payments`
and a 14th for `identity`. Before the design, on a gentler workload, it had 214 to 297 ms; our two worst runs are within
a tenth of the higher figure, but not of the lower. Its answers were not checked. At `dd248a9` our worst epochs were 11
to 20 ms, in 2.1 to 2.9 GiB, where the first version needed up to 10.6.

```sh
tidewater bench --nodes 3 --shape SHAPE --scale 0.01 --epochs 30 --seed SEED
```

## Every shape

This is the first race, when the ranked trees were the default. [The current figures](#every-shape-with-segments)
are better for `star` and `caterpillar`, and worse for `late-graph`.

**Of the 35 [awkward shapes](../docs/reference/commands.md#tidewater-generate), the default keeps 5 within 300 ms, and
[segments](segments.md) keep 32.** This is one node on an otherwise idle machine of 32 cores, at scale 0.1, for
20 epochs, with one run each on seed 501. Every run that finished had every digest right. A run was stopped after 60 s
for the default (`6a94f51`), and after 90 s for segments, loading included. Its figures then cover only the epochs that
were announced, which flatters it.

| Shape | Default: p50 / worst, ms | Segments: p50 / worst, ms | Load, s: default, segments | Peak, GiB: default, segments |
|---|--:|--:|--:|--:|
| `twins` | 7,221 / 23,106; stopped in epoch 3 | 30 / 180 | 30.3, 27.8 | 8.2, 7.0 |
| `hub-loss` | 15 / 20; stopped in epoch 5 | 56 / 220 | 30.5, 25.1 | 10.2, 6.7 |
| `hub-shatter` | 26 / 26,414; stopped in epoch 7 | 25 / 154 | 22.6, 19.7 | 16.7, 6.4 |
| `ladder` | stopped in epoch 0 | 12 / 47 | –, 28.5 | 4.9, 7.0 |
| `tree` | 203 / 1,651 | 32 / 128 | 19.3, 25.8 | 6.0, 6.5 |
| `grid` | stopped in epoch 1 | 15 / 21 | 55.3, 28.9 | 8.3, 7.3 |
| `path` | stopped in epoch 0 | 8 / 13 | –, 24.0 | 9.9, 6.8 |
| `deep-tree` | 21,230 / 21,230; stopped in epoch 2 | 62 / 113 | 20.0, 23.6 | 12.9, 6.7 |
| `shuffle` | stopped in epoch 0 | 248 / 282 | –, 24.5 | 10.1, 13.5 |
| `join` | stopped in epoch 0 | 99 / 156 | –, 23.9 | 9.3, 9.9 |
| `new-hub` | stopped in epoch 1 | 31 / 93 | 34.6, 22.1 | 14.7, 6.7 |
| `old-bridges` | 943 / 13,700; stopped in epoch 3 | 41 / 80 | 42.6, 29.2 | 10.8, 7.3 |
| `nested` | 15,299 / 15,299; stopped in epoch 2 | 50 / 72 | 37.6, 34.8 | 9.9, 7.7 |
| `clusters` | stopped in epoch 1 | 28 / 139 | 36.2, 30.4 | 12.3, 7.3 |
| `cliques` | 22,456 / 22,456; stopped in epoch 2 | 14 / 20 | 19.3, 13.0 | 4.4, 3.5 |
| `critical` | 5,176 / 10,435 | 80 / 96 | 10.6, 10.1 | 7.3, 5.4 |
| `pop-up-hubs` | 23,403 / 33,323; stopped in epoch 4 | 46 / 104 | 18.5, 19.8 | 12.9, 10.9 |
| `star` | stopped in epoch 0 | **stopped in epoch 0** | –, – | 3.1, 6.0 |
| `broom` | 14 / 18 | 29 / 74 | 10.5, 19.8 | 5.0, 6.3 |
| `caterpillar` | 382 / 382; stopped in epoch 2 | **746 / 1,079** | 12.1, 16.1 | 7.5, 18.9 |
| `path-storm` | 8,069 / 27,646; stopped in epoch 3 | 150 / 169 | 16.1, 18.4 | 15.4, 14.2 |
| `new-path` | 220 / 273 | 65 / 77 | 0.3, 0.2 | 1.5, 1.7 |
| `cycles` | 11,227 / 18,467; stopped in epoch 6 | 50 / 71 | 19.3, 21.2 | 18.3, 7.4 |
| `chords` | stopped in epoch 0 | 137 / 200 | –, 22.1 | 8.9, 6.7 |
| `hot-spot` | stopped in epoch 0 | 39 / 75 | –, 23.6 | 3.9, 6.7 |
| `ladder-storm` | stopped in epoch 1 | 165 / 181 | 36.6, 22.8 | 10.9, 11.9 |
| `late-rungs` | stopped in epoch 0 | 27 / 74 | –, 25.4 | 9.3, 6.7 |
| `grid-critical` | stopped in epoch 1 | 79 / 95 | 39.2, 22.3 | 7.1, 6.3 |
| `grid-cut` | stopped in epoch 0 | 29 / 42 | –, 31.6 | 6.1, 7.3 |
| `stairs` | 32,051 / 32,051; stopped in epoch 2 | 39 / 136 | 14.1, 18.6 | 15.5, 7.6 |
| `ageing` | 13 / 19 | 133 / 149 | 22.5, 28.8 | 7.1, 7.0 |
| `late-graph` | 40,227 / 50,227 | **31,866 / 41,866** | 0.0, 0.0 | 16.7, 33.4 |
| `one-pair` | 18,097 / 32,242; stopped in epoch 12 | 13 / 17 | 16.6, 23.2 | 13.0, 6.5 |
| `negative` | 28 / 46 | 67 / 81 | 10.4, 9.9 | 5.5, 7.8 |
| `colliding-ids` | 15 / 25 | 27 / 41 | 27.0, 26.5 | 5.9, 6.5 |

Segments miss three. In `star`, 36M links of one account are loaded by one worker. We have not traced the cost of
`caterpillar`. `late-graph` brings a whole graph in one epoch, which takes as long as a load.

```sh
scripts/shapes.py default=target/release/tidewater segments=target/release/tidewater-segments --scale 0.1 --epochs 20 --seeds 501 --timeout 90
```

## Stragglers

At `10b76e1`, on 16 virtual machines of 4 cores, 3 ms apart, with TLS and 64 workers. Two more generated the load:
`payments` at scale 0.125, their share of the target. The hot account, which at this scale has an eighth of its 5M
links, took 10% of the changes throughout. Each column is one run of 330 epochs, on machines of its own, and every
digest was checked and right.

| Before the first pause | One replica | Two replicas |
|---|--:|--:|
| Latency, p50 / worst, ms | 64 / 231 | 58 / 150 |
| A node's CPU, median / busiest, % of one core | 35 / 47 | 47 / 56 |
| Memory of all nodes, GiB | 9.3 | 16.1 |
| Loading and saving epoch 0, s | 22 | 36 |

[An earlier trial](replicas.md#what-we-measured) had four replicas too. They were no quicker than two, for
1.6 times the memory.

A slow network is 160 Mbit/s and 18 ms more delay, for 25 s. A slow disk is 35 MiB/s and 250 operations a second, for 15
s, where such disks gave 372 MB/s and synced in 1 ms. The followers that were paused and killed were the producers' own
nodes. The faults came one after another, each once.

| Fault | One replica: worst epoch, ms | back within 300 ms after, s | Two replicas: worst epoch, ms | epochs over 300 ms |
|---|--:|--:|--:|--:|
| A follower is paused for 5 s | 5,483 | 7.2 | 146 | 0 |
| A follower is killed | 3,869 | 5.4 | 66 | 0 |
| A follower's disk is slow | 73 | never over | 73 | 0 |
| A follower's network is slow | 4,392 | **17.3** | 124 | 0 |
| The leader is paused for 5 s | 6,385 | 8.0 | 633 | 1 |
| The leader is killed | 5,828 | 6.4 | 1,050 | 1 |
| The leader's disk is slow | 92 | never over | 68 | 0 |
| The leader's network is slow | 650 | **10.7** | 364 | 1 |
| A node is seated again, some 20 s after its fault | 1,695 to 2,175 | 2 to 2.4 | no change | 0 |

![Latency through each fault, with one replica](plots/faults-one-replica.svg)
![Latency through each fault, with two replicas](plots/faults-two-replicas.svg)

With two replicas, the aims were no epoch over 300 ms, or if the leader fails, at most three and none over 2 s. **All
were met.** With one, the aim was 10 s, and ideally 5, which no fault but a slow disk meets. The bold figures miss: the
slow node was borne until it stalled an epoch, which for the follower took 12 s. Such a node is
[now relieved at once](stragglers.md#not-waiting-for-the-stall). We repeated those two faults at `876f93d`,
once each. Latency was back **7.2 s** after the follower's began, and **9.0 s** after the leader's; the worst epochs
took 5,139 and 4,958 ms.

```text
tidewater init cluster --hosts "$HOSTS" --workers 64 --replicas 1 --epoch-every manual       # then `tidewater node` on each host, and `tidewater form cluster`
tidewater bench --to "$NODES" --part "$I/2" --scale 0.125 --hot 0.1 --epochs 330 --seed 311 --no-check --json > "part-$I.jsonl"    # seed 312 with two replicas
tidewater check part-*.jsonl
```

### The same faults, later

At `47c518e`, on machines of the same kind, once each. Every digest was right. With two replicas (275 epochs, seed 451),
the worst epoch took:

| ms | Paused for 5 s | Killed | Slow disk | Slow network |
|---|--:|--:|--:|--:|
| A follower | 79 | 69 | 42 | 76 |
| The leader | 1,128 | 1,049 | 76 | 294 |

Only those two epochs took over 300 ms, so the aims are still met. All four pauses and kills fell on the same replica.

With one replica (280 epochs, seed 452), the last epoch over 300 ms was announced this long after the fault began:

| s | Paused for 5 s | Killed | Slow disk | Slow network |
|---|--:|--:|--:|--:|
| A follower | 7.5 | 4.3 | never over | 7.1 |
| The leader | 6.4 | 4.8 | never over | 8.5 |

All are within 10 s, and pauses and slow networks miss the ideal of 5. Seating a node again later stalled one epoch for
1.4 to 1.8 s, four times.

### The hot account

At `0ee1c7a`, on 16 such machines and two more for the load, with two replicas: `payments` at scale 0.125, but with all
5M of the hot account's links, taking 10% of the changes. Runs of 300 epochs with it and without it took turns, on seeds
411, 412 and 413. Every digest was checked and right.

| | With: p50 / p99 / worst, ms | Without | Ratio of p99 | With: a node's CPU, median / busiest | Without | The median machine's loss to its host, with / without |
|---|--:|--:|--:|--:|--:|--:|
| First pair | 58 / 86 / 133 | 53 / 94 / 125 | 0.91 | 49 / 61 | 43 / 64 | 16 / 12 |
| Second | 73 / 132 / 155 | 56 / 80 / 141 | **1.64** | 56 / 63 | 47 / 58 | 28 / 20 |
| Third | 50 / 81 / 111 | 72 / 102 / 115 | 0.79 | 45 / 62 | 44 / 56 | 14 / 20 |
| **All 900 epochs** | **60 / 117 / 155** | **60 / 99 / 141** | **1.18** | | | |

The last three columns are in % of one core. The aims were a p99 within 1.25 times, and a busiest CPU within 1.5 times
the median. **Over all the epochs both are met,** the second with 1.38 at worst. One pair alone misses the first. In
each pair the run that lost more to its hosts had the higher median, so the account's own cost is less than these
machines' noise.

The 12 epochs in which the account joins another ring took 47 to 84 ms, and the 9 in which it leaves took 43 to 85. They
are counted above.

![Latency with and without the hot account](plots/hot-account.svg)

```text
tidewater bench --to "$NODES" --part "$I/2" --scale 0.125 --hot 0.1 --hot-size 8 --epochs 300 --seed 411 --no-check --json > "part-$I.jsonl"    # then --hot none
```

An earlier pair at `876f93d`, of 100 epochs each at scale 1 on 16 machines of 8 cores, **missed:** 65 / 139 / 194
against 55 / 77 / 252, or 1.8 times (`--no-upheavals`, seed 327). That is eight times those machines' share of the load,
on twice the cores. We have not repeated it.

## 250 real processes

**Real processes, on 20 cores of one machine,** with 1,000 workers and `payments` at scale 0.001. After epoch 10, 124 of
them are killed at random. These are our three runs at `876f93d`, one straight after another, with other work on the
machine.

| Seed | All ready in | Digests checked, wrong | Latency in epochs 1 to 10 | The epoch that the kill stalled | Under 300 ms again at | Worst after that | The last 15 epochs |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 91 | **5 s** | **40, 0** | 91 ms to 1.4 s | **3.5 s** | epoch 15 | 1.0 s | 46 to 63 ms |
| 92 | **6 s** | **40, 0** | 104 ms to 3.9 s | **6.8 s** | epoch 22 | 0.7 s | 51 to 66 ms |
| 93 | **5 s** | **40, 0** | 105 ms to 2.9 s | **6.5 s** | epoch 18 | 3.0 s | 50 to 78 ms |

All three meet our aim: form within 30 s, answer rightly, and recover. They say little about latency, for the machine
was overloaded: its load average reached 190 to 370.

What swamps it, in the runs that we traced, is a checkpoint, which is 250,000 fragments however small the state. Retries
used to make the overload worse, and
[earlier commits collapsed under it](overlay.md#what-250-processes-on-one-machine-found).

```sh
cargo build --release && taskset -c 0-19 scripts/many-nodes.sh 250 1000 91
```

## From 4 to 32 machines

**Virtual machines of 4 cores,** 2 ms apart, with TLS, one replica and 4 workers each, at `876f93d`. Half of the 32 had
8 cores. Each has its share of the target's load: the scale is the number of machines over 128. Each cell is one run of
50 epochs, so p99 is the worst, and every digest was checked and right. Progress is counted from epoch 5 on, as a share
of all bytes between nodes.

| Machines | | 4 | 8 | 16 | 32 |
|---|---|--:|--:|--:|--:|
| `payments` | p50 / p99, ms | 28 / 46 | 35 / 103 | 63 / 126 | 72 / 129 |
| | Progress, % of bytes | 0.18 | 0.21 | 0.07 | 0.07 |
| `identity` | p50 / p99, ms | 55 / 87 | 44 / 63 | 69 / 122 | 103 / **343** |
| | Progress, % of bytes | 0.05 | 0.10 | 0.10 | 0.07 |

![Latency by epoch on 4 to 32 machines](plots/doubling.svg)

Progress is far under our aim of 1%. Most bytes are checkpoints; of the dataflow's own bytes it is 0.3 to 0.8%. The one
epoch over 300 ms was the third after the load. The hosts' other work changes such figures by up to a factor of two from
run to run.

```text
tidewater init cluster --hosts "$HOSTS" --workers 64 --replicas 1 --epoch-every manual   # then `tidewater node` on each host, and `tidewater form cluster`
tidewater bench --to "$NODES" --part "$I/2" --shape payments --scale 0.125 --epochs 50 --seed 346 --no-check --json    # the seed is 330 plus the machines; one producer for each 8
```

At the full load on [30 machines](#on-30-machines-of-8-cores), progress was 0.02 to 0.03% of all bytes.

**The highest rate within 300 ms,** on those 30 machines with two replicas and the full graph, was at least **four
times** the target's for `payments` (8M changes a second: p50 / worst of 154 / 268 ms), and **twice** for `identity`
(147 / 229). At four times, `identity` fell over 3 s behind. Each is one run of 40 epochs, and we tried only these two
rates. The aim is ten times on 128 machines, which have just over twice the cores; `identity` would probably miss it.

**Growing and shrinking.** Eight machines of 8 cores, with 64 workers and `payments` at scale 0.0625, grew to 16 and
shrank back, under load. Growing delayed no epoch by more than 1.7 s, and shrinking by 2.5 s, against an aim of 5. All
100 digests were right. It is one run, at `311b2dd`, with seed 233.

![Latency by epoch while the cluster grows and shrinks](plots/resizing.svg)

```text
tidewater add-node cluster $NEW_HOSTS    # at epoch 15; then `tidewater node` on each
tidewater remove-node cluster $(seq 8 15)    # at epoch 58
```

**Not done:** 64 machines and more with this code, which could not be had. There is one earlier run of the job on
[64 machines](#on-64-machines-of-4-cores-earlier).

## A long run

Under steady load, memory and disk level off. This is three nodes on one 32-core machine that was busy with other work,
with short epochs, and every digest checked:

```sh
scripts/long-run.py --shape payments --scale 0.0003 --epochs 20000 --epoch-every 18ms --seed 8 > long-run.svg
```

![Memory and disk over 20,000 epochs](plots/long-run.svg)

| Peak on any node, in MB, by quarter of the run | Epochs | Memory | Disk | Checkpoint |
|---|--:|---|---|--:|
| `payments` at 0.0003, as above | 20,000 | 411, 432, 390, 409 | 101, 123, 142, 153 | 12 |
| `payments` at 0.001, every 70 ms, seed 7 | 8,000 | 563, 344, 348, 371 | 140, 156, 170, 187 | 38 |
| `identity` at 0.001, every 70 ms, seed 7 | 8,000 | 400, 302, 309, 338 | 123, 129, 140, 157 | 27 |
| `payments` at 0.0003 again, seed 9, at `5d49bb3` | 8,000 | 475, 507, 513, 517 | 80, 90, 102, 107 | 7 |

The disk rises and falls on three scales: with each checkpoint, with each 32 MiB file of fragments, and with the journal
of the ledger's log, which starts afresh at 64 MB. That last is the slow rise in every row, and the drop near epoch
19,500, back to where the disk was at the start. Memory takes several thousand epochs to settle, so the shorter runs are
still creeping up. At these small scales much of it is the allocator's huge pages, and not the job's state.

## The first version

The first version (`1f219e0d0728c6749278b538a6f4d28292578fe8`) floods the smallest id through each ring. Later
versions are measured against it. [Its journal entry](first-version.md) has the details. All runs are at
scale 0.01, and every one of its digests was checked.

| Machines | Shape | | p50, ms | Worst, ms |
|---|---|---|--:|--:|
| One of 32 cores; 70 epochs, three seeds | `payments` | Three node processes | 12, 13, 16 | 4,232, 4,642, 6,586 |
| | | differential-dataflow 0.26.1, 16 workers | 902, 992, 962 | 7,196, 7,146, 8,768 |
| | `identity` | Three node processes | 20, 25, 32 | 123, 151, 197 |
| | | differential-dataflow | 119, 137, 152 | 427, 533, 879 |
| Eight of 4 cores, 3 ms round trip, TLS; 40 epochs, one seed | `payments` | 32 workers | 45 | 5,527 |
| | `identity` | 32 workers | 81 | 168 |

```text
tidewater bench --nodes 3 --shape SHAPE --scale 0.01 --epochs 70 --seed 21        # and 22, 23
tidewater bench --to "$NODES" --part "$I/2" --shape SHAPE --scale 0.01 --epochs 40 --seed 101 --no-check --json   # 102 for identity
```

## Every shape, with segments

The two graphs above are ordinary days. There are also 35
[awkward shapes](../docs/reference/commands.md#tidewater-generate), such as a fraudster might choose. These four were
run at scale 1, on 64 machines of 4 cores, for 22 epochs.

| Shape | p50 / worst, ms | |
|---|--:|---|
| `ladder` | 146 / 178 | |
| `twins` | 292 / 699 | |
| `tree` | 387 / 704 | |
| `hub-loss` | 2,131 / 4,635 | It falls 2 s behind each time that the hub's 5M links go or come, and does not catch up in ten epochs. |

All 35 were run at scale 0.1, as one node on a quiet machine of 32 cores, for 20 epochs. **33 stay within 300 ms.**
`caterpillar` has nine tenths of its accounts change segment within a few epochs. `late-graph` brings a whole graph in
one epoch, which takes two loads' time, and much memory for the log of its links.

The second column is the [ranked trees](fast-rings.md), the algorithm before, on another seed. Those runs
were stopped after 60 s, loading included, and their figures cover only the epochs that were announced. CPU is left out
where an epoch has only a few changes.

| Shape | Before: p50 / worst, ms | Now: p50 / worst, ms | Load, s | Peak, GiB | CPU, µs a change |
|---|--:|--:|--:|--:|--:|
| `twins` | 7,221 / 23,106; stopped in epoch 3 | 29 / 185 | 27.5 | 6.8 | 13.1 |
| `hub-loss` | 15 / 20; stopped in epoch 5 | 53 / 272 | 20.9 | 7.9 | 23.3 |
| `hub-shatter` | 26 / 26,414; stopped in epoch 7 | 27 / 170 | 19.1 | 8.7 | 16.7 |
| `ladder` | stopped in epoch 0 | 12 / 25 | 26.0 | 7.0 | – |
| `tree` | 203 / 1,651 | 29 / 134 | 22.2 | 6.7 | 15.5 |
| `grid` | stopped in epoch 1 | 13 / 24 | 26.6 | 7.4 | 5.4 |
| `path` | stopped in epoch 0 | 8 / 17 | 24.5 | 6.8 | – |
| `deep-tree` | 21,230 / 21,230; stopped in epoch 2 | 61 / 124 | 23.0 | 7.8 | 28.1 |
| `shuffle` | stopped in epoch 0 | 220 / 272 | 22.9 | 17.6 | 39.0 |
| `join` | stopped in epoch 0 | 100 / 157 | 23.1 | 12.8 | 23.2 |
| `new-hub` | stopped in epoch 1 | 45 / 108 | 18.7 | 11.0 | 13.1 |
| `old-bridges` | 943 / 13,700; stopped in epoch 3 | 40 / 57 | 30.2 | 7.2 | 21.0 |
| `nested` | 15,299 / 15,299; stopped in epoch 2 | 42 / 168 | 32.1 | 7.4 | 18.5 |
| `clusters` | stopped in epoch 1 | 27 / 126 | 29.9 | 7.2 | 13.5 |
| `cliques` | 22,456 / 22,456; stopped in epoch 2 | 14 / 22 | 13.7 | 3.3 | 10.4 |
| `critical` | 5,176 / 10,435 | 75 / 91 | 9.5 | 6.0 | 21.6 |
| `pop-up-hubs` | 23,403 / 33,323; stopped in epoch 4 | 46 / 94 | 16.3 | 13.4 | 21.7 |
| `star` | stopped in epoch 0 | 39 / 54 | 36.7 | 6.9 | 10.5 |
| `broom` | 14 / 18 | 32 / 58 | 18.0 | 6.8 | 9.7 |
| `caterpillar` | 382 / 382; stopped in epoch 2 | 208 / 725 | 15.7 | 26.5 | 63.6 |
| `path-storm` | 8,069 / 27,646; stopped in epoch 3 | 162 / 185 | 20.5 | 18.5 | 41.3 |
| `new-path` | 220 / 273 | 58 / 78 | 0.2 | 2.4 | 8.0 |
| `cycles` | 11,227 / 18,467; stopped in epoch 6 | 59 / 92 | 22.4 | 7.9 | 100.1 |
| `chords` | stopped in epoch 0 | 135 / 161 | 21.3 | 6.8 | 21.8 |
| `hot-spot` | stopped in epoch 0 | 34 / 48 | 21.8 | 6.8 | 2.4 |
| `ladder-storm` | stopped in epoch 1 | 165 / 174 | 21.0 | 14.3 | 30.9 |
| `late-rungs` | stopped in epoch 0 | 26 / 72 | 22.6 | 6.8 | 3.9 |
| `grid-critical` | stopped in epoch 1 | 64 / 72 | 19.1 | 6.4 | 19.2 |
| `grid-cut` | stopped in epoch 0 | 27 / 59 | 26.8 | 7.3 | 38.7 |
| `stairs` | 32,051 / 32,051; stopped in epoch 2 | 31 / 127 | 18.1 | 7.7 | 11.2 |
| `ageing` | 13 / 19 | 138 / 168 | 26.8 | 7.3 | 26.7 |
| `late-graph` | 40,227 / 50,227 | 51,891 / 61,891 | 0.0 | 52.2 | 9.3 |
| `one-pair` | 18,097 / 32,242; stopped in epoch 12 | 21 / 60 | 21.9 | 6.6 | 1.1 |
| `negative` | 28 / 46 | 74 / 96 | 10.4 | 7.8 | 8.9 |
| `colliding-ids` | 15 / 25 | 28 / 59 | 25.6 | 6.3 | 14.2 |

```sh
scripts/shapes.py new=target/release/tidewater --scale 0.1 --epochs 20 --seeds 801 --timeout 150
```

## Under overload

These figures are from before [the fixes since cef0337](cost-of-the-fixes.md).

![Goodput against offered load, short of network, disk and CPU](plots/overload.svg)

Five node processes with TLS ran on one busy machine of 32 cores, each with a link and a disk of its own. Four producers
offered epochs of 40,000 rows at a fixed rate, from half of capacity to ten times. Each point is one run: 20 s under the
cap, 60 s measured, and then the cap was lifted. Every digest was right. [The record](plots/overload.jsonl) has each
point.

| Each node's cap | Peak, rows announced a second | The resource is busy there | Lowest point past capacity | Closed epochs are announced, once the cap ends |
|---|--:|--:|--:|--:|
| A link of 25 Mbit/s | 55,000 | 84% | 88% of the peak | within 5.4 s |
| A disk of 2 MiB/s | 109,000 | 100% | **67% of the peak** | within 1.3 s |
| A fifth of a core | 86,000 | 95% | 89% of the peak | within 5.3 s |

- **The disk misses our aim of 80%.** Its goodput does not fall with load, but varies from 73,000 to 126,000 with how
  much of the minute goes on checkpoints, which take about half of such a disk.
- On capped links, acknowledged rows peak higher, at 65,000, while closed epochs are still piling up. Their lowest point
  is 73% of that.
- There was no new generation in the 18 runs, and one election, on a capped link.
- In eight runs, those with the least backlog, latency was under 300 ms again within another 30 s. The other ten were
  stopped then, before they had caught up.
- Amid five to nine times the capacity, a live producer's small batches were acknowledged in 0.2 to 1.4 s at the median,
  and 4.3 s at worst. A batch of 16 MiB took 22 s over the capped link, and under 3 s under the other caps.

```sh
sudo scripts/overload.py sweep network disk cpu > journal/plots/overload.jsonl
scripts/overload.py plot journal/plots/overload.jsonl journal/plots/overload.svg
sudo scripts/overload.py --beside point network 500000      # with a live producer and a batch of 16 MiB
```

**Many producers still cost latency on small machines,** where the leader's core is the limit. These are
[single runs](many-producers.md#measured) of 100 epochs of 32,000 rows, on 16 machines of 1 core. The aim is
300 ms at p99.

| Producers | p50 / p99 in ms |
|---|--:|
| 64, with one batch each in an epoch | 104 / 185 |
| 64, with eleven each | 167 / **318** |
| 1,000, with one each | 162 / **581** |
