# Workloads that the job was not tuned on

**Measuring and testing.** Try 31 workloads that the job was not tuned on. Chains were fixed; a lost anchor is still
slow.

**Replaced:** the rings job now uses [segments](segments.md), and the code that this page measures is at commit
`2154db2`.

On 31 workloads written without a look at our generator we found no wrong digest; we fixed long chains, and losing the
anchor, large rings without hubs and grids are still slow.

## The problem

The job and its generator grew up together, so good figures on one might only show that they suit each other. We wrote
`crates/rings/examples/unseen` from the table of the two target graphs and from a skewed graph that we had simulated
before the design. It began with 16 plausible workloads, 15 awkward ones, and an oracle of its own. `tests/unseen.rs`
ran all of them small, in two seconds. We did read the job first, to know where to aim.

That code, and the commands below, are at commit `e010b61`. Its awkward shapes
[have since moved into the generator](awkward-shapes.md).

```text
cargo build --release --bins --example unseen
target/release/examples/unseen --threads 4 --epochs 20          # the job alone, each epoch in one burst
target/release/examples/unseen --nodes 3 --scale 0.05 payments  # a CSV file through `up` and `replay`
```

## The job alone

Scale 0.002 (800,000 accounts, about 4,000 changes an epoch), 20 epochs, 16 workers on 4 threads, one run each. The
machine's 32 cores had a load of 50 to 180 from other work, so the table gives CPU time, and **a difference under a
factor of two is noise**. So is `binary-tree`'s worst epoch, which depends on where its anchor happens to be. Other
changes to the job also landed between the two columns. Loading a payments graph of this size takes 3 to 6 s of CPU.

| Workload | CPU ms an epoch, median / worst: before | after | Peak MiB, with the script |
|---|--:|--:|--:|
| `payments`, a sliding window | 18 / 21 | 18 / 28 | 377 |
| `payments-merchants-only` | 13 / 21 | 18 / 38 | 353 |
| `payments-ageing`: the oldest accounts leave | 18 / 22 | 19 / 22 | 392 |
| `payments-late-hub`: it comes and goes | 18 / 27 | 20 / 43 | 371 |
| `payments-growing` from nothing, 8 times the adds | not run | 75 / 309 | 118 |
| `identity-hubs` | 36 / 51 | 52 / 73 | 271 |
| `identity-hubless` | 37 / 68 | 55 / 81 | 289 |
| `identity-tree` | 38 / 83 | 67 / 163 | 278 |
| `identity-preferential` | 33 / 52 | 39 / 127 | 278 |
| `identity-stringy` | 37 / 53 | 53 / 177 | 286 |
| `identity-hot-hubless`, with the hot account | not run | 35 / 84 | 303 |
| `identity-hot-tree` | not run | 49 / 124 | 289 |
| `identity-hot-stringy` | not run | 54 / 98 | 278 |
| `identity-window` | 19 / 23 | 21 / 28 | 270 |
| `skewed-1.5` links an account | 23 / 34 | 20 / 36 | 387 |
| `skewed-0.6` | 39 / 42 | 54 / 62 | 271 |
| `random-1.5`, no hubs | 58 / 383 | 40 / 682 | 426 |
| `random-0.6` | 255 / 1,528 | 260 / 1,526 | 431 |
| `random-0.5`, the threshold | 98 / 115 | 94 / 132 | 285 |
| `path`, cut and mended | **not loaded in 25 s** | 975 / 3,826 | 766 |
| `cycle` | **epoch 1 not done in 25 s** | 1,577 / 4,511 | 785 |
| `grid` | 2,962 / 3,522 | 3,049 / 4,502 | 559 |
| `binary-tree` | 169 / 7,760 | 204 / 610 | 360 |
| `cliques` of 300 | 242 / 890 | 209 / 1,290 | 298 |
| `hub-loss`: every link at once | 29 / 8,684 | 30 / 7,838 | 620 |
| `twins`: two giants join and split | 4,244 / 4,872 | 4,142 / 5,313 | 687 |
| `late-graph`: epoch 0 is empty | 18 / 14,408 | 17 / 16,759 | 779 |
| `all-removed` | 1 / 4,551 | 0 / 4,935 | 716 |
| `one-pair`, 200,000 times an epoch | 29 / 42 | 44 / 56 | 202 |
| `negative` sums | 58 / 71 | 56 / 75 | 282 |
| `colliding-ids`: all low bits zero | 21 / 27 | 25 / 30 | 359 |

We expected the trees to decay as a sliding window replaced every link. They did not. Over 1,100 epochs at scale 0.001,
the worst epoch of eight plausible workloads cost at most 3.2 times the median; the ninth was `identity-hubless`, at 14
times. Over 400 epochs at scale 0.01, `payments-ageing` cost 92 / 138 ms and `identity-hot-tree` 150 / 210.

## The whole system

`tidewater up` with default flags and `replay --epoch-every 1s` from a CSV file, on a machine of 32 cores that ran
nothing else, before the last of the changes below. One run each; with so few epochs, the worst is also the p99. In the
starred runs the virtual machine waited for its host's cores, in the last for 215 core-seconds in a run of 45 s.

| Workload | Scale | Cores | Nodes | Epochs | Load, s | Median, ms | Worst, ms | MiB, end / peak |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `payments` | 0.005 | 2 | 3 | 20 | 7.0 | 11 | 14 | 633 / 972 |
| `payments`* | 0.01 | 32 | 3 | 30 | 6.1 | 14 | 17 | 1,615 / 2,710 |
| `payments` | 0.05 | 32 | 3 | 25 | 14.6 | 21 | 30 | 4,663 / 5,589 |
| `identity-hot-tree` | 0.01 | 8 | 3 | 20 | 2.2 | 32 | 39 | 1,099 / 1,679 |
| `identity-hot-tree`* | 0.01 | 32 | 1 | 30 | 1.2 | 31 | 54 | 1,307 / 1,785 |
| `identity-hot-hubless`* | 0.05 | 32 | 5 | 25 | 10.2 | 97 | 288 | 4,983 / 5,473 |

We saw no cliff in parsing, pacing, the defaults or the first checkpoint, and changed nothing outside the job.

## Chains: fixed

A chain cost a hop a link in four places.

- **Loading** woke one account on each worker and walked outwards. Now each 16 chain accounts walked wake one more.
- **A piece** spilled at 130,000 chain accounts, into a flood as long as the chain. Chain accounts now count for
  nothing, up to two million.
- **Shortcuts** reached 48 links. They are now a skip list.
- **Mending** dissolved the lighter ring from the new link, but shortcuts lead only downwards. A deep ring now dissolves
  from its anchor too.

The path of 800,000 loads in 5 to 7 s. On three nodes a path of 100,000 loaded in 0.4 s, down from 3.7, and the most
iterations in an epoch fell from 2,973 to 1,094 for the path, and from 2,879 to 18 for the cycle.

## Seeding in waves: a wrong guess

When a region is too large to gather, each of its accounts starts a ring, and we blamed those competing labels for the
cost of `hub-loss` and `twins`. We made the accounts wait for their border's label, and then start rings in growing
waves; the commit is in the history. At scale 0.008 the bad epoch went from 47 to 40 s of CPU, and from 27.2 to 26.4:
within the noise, as the loads of the same runs differed by up to 48%. So we took it out.

Then we counted messages, which we should have done first. With the waves, `late-graph` sent 4.1M labels for 2M links,
which is the least possible. But it sent 28.6M facts and 14.5M unions, forwarded from piece to piece before the first of
them spilled.

## After the work on the tail

We added `merchant-closes`, in which a merchant with a quarter of the hot account's links loses them all at once, and
`visitor`, in which a tree of 100,000 joins and leaves the giant. Scale 0.002, 16 epochs, 2 threads, seed 4, side by
side on a busy machine. Cells are CPU ms an epoch, median / worst.

| Workload | Before (`47c9881`) | After (`9c71857`) |
|---|--:|--:|
| `merchant-closes` | 15 / 34 | 16 / 43 |
| `visitor` | 555 / 774 | 361 / 433 |
| `twins` | 4,034 / 5,116 | 3,632 / 4,299 |
| `hub-loss` | 27 / 6,711 | 26 / 7,571 |
| `late-graph` | 15 / 15,476 | 15 / 14,144 |
| `random-1.5` | 50 / 211 | 76 / 337 |
| `random-0.6` | 312 / 919 | 182 / 357 |
| `grid` | 2,993 / 3,840 | 2,194 / 2,723 |
| `path` | 1,451 / 4,332 | 1,232 / 3,444 |
| `cliques` | 254 / 468 | 178 / 1,225 |
| `identity-hubless` | 35 / 43 | 36 / 80 |
| `identity-stringy` | 39 / 103 | 50 / 88 |
| `identity-tree` | 43 / 57 | 48 / 110 |

A large merchant closing was never slow, unless it is the anchor. Every change here arrives with the close, so
[deep losses are hurried](rings-tail.md#deep-losses), which spends CPU to save hops: the worst epochs of several
workloads cost about twice what they did. `cliques` was worse in each of three runs, and we have not found out why.

We thought through a cure for a lost anchor, and did not build it. Accounts at the edge of a wide loss would have to
hold on as roots of their own, walks up the tree would have to prove which offers still lead to the anchor, and ranks
would fall without limit, beyond what a link can note.

## What is still slow

- **A giant ring's anchor loses all its links:** the ring is relabelled, at about twice the cost of loading it, though
  it has not split.
- **A large ring with no hub** has a plain tree at its top, so one cut there loses much of it. Two epochs in 400 of
  `identity-hubless` at scale 0.01 cost 3.5 s of CPU, 15 times the median. With a hot account in the ring we did not see
  it. The cure for both of these would be to stop the loss early, find one path back, and lower the ranks along it. That
  needs ranks below zero, and we have not built it.
- **Grids** cost a load's worth of work in every epoch. We think that is because their ranks are too large to note, so
  every cut loses a subtree.
- **Two giants that join or split** relabel one of them each time.
- **A whole graph in one epoch after epoch 0** costs two to five times the same graph in epoch 0, for the forwarding
  above.
- **A chain is still flooded a hop a link** beyond two million accounts, or beyond about 260,000 if it arrives in one
  epoch after epoch 0. That follows from the limits; we did not time it.
- **An idle node kept its memory.** A node now [gives it back](rings-state.md#giving-memory-back) every ten minutes; we
  have not repeated this run. Two nodes held 1,576 MiB with 3.2M links, 2,484 while all were removed, and 1,751
  afterwards. The tables do shrink, so we suspect the allocator, whose idle threads return nothing. Under steady load
  memory falls from its peak, as in the table.
