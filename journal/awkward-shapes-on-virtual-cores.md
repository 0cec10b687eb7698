# All awkward shapes, on virtual cores

**Measuring and testing.** One core can give the latency of 32, if each worker has a clock that its own CPU time
advances. All 35 shapes are timed so, beside release 0.5.

## The problem

Most shapes that [0.6 made slower](timing-0.6.md#awkward-shapes) take less CPU than in 0.5, and wait for one thread.
Four cores hide that. A cluster of 32 nodes on them shows each worker's CPU, but its own overhead put both releases
seconds behind.

## The method

[`experiments/virtual-cores`](../experiments/virtual-cores/src/main.rs) runs the job as 32 ranks of one worker on one
thread. The rank whose clock is earliest takes a step, and the step's CPU time advances that clock. A packet takes 0.1
ms. An epoch comes in ten batches, and a last hundredth with the close. Every digest is checked.

It has no ledger, no checkpoints and no undo logs, and 32 workers share one cache. It showed the gaps that real cores
had: at scale 0.01 `ladder-storm` took 22 times as long as in 0.5, and `shuffle` 6.4 times, against 20 and 6.5.

## All 35

Each ran as `SHAPE 0.005 15 125`. Cells are 0.5 / bfb3ac89 / now, from **one run of each** on a very busy machine, and
not alternately, so a fifth is within the noise. The worst is of all 15 epochs, and the other times are for an epoch of
the last ten. The last figure has [the second search](joining-light-pieces.md),
[collapsing shards](collapsing-shards.md) and [the top that waits](a-top-that-waits.md), with that day's other changes
to the job. Release 0.5 has no `ordinary`.

| Shape | p50, ms | Worst, ms | Busiest worker, ms | All CPU, ms | Peak, MiB |
|---|--:|--:|--:|--:|--:|
| `ageing` | 9.5 / 6.9 / 7.0 | 16 / 16 / 9 | 20 / 3 / 3 | 498 / 69 / 66 | 547 / 591 / 602 |
| `broom` | 9.6 / 6.4 / 6.3 | 11 / 8 / 12 | 10 / 11 / 10 | 241 / 161 / 146 | 635 / 516 / 487 |
| `caterpillar` | 14.8 / 10.3 / 8.7 | 29 / 12 / 9 | 32 / 15 / 11 | 672 / 175 / 130 | 685 / 492 / 492 |
| `chords` | 18.3 / 16.6 / 8.1 | 35 / 35 / 46 | 21 / 38 / 9 | 497 / 165 / 105 | 509 / 505 / 499 |
| `cliques` | 6.0 / 4.0 / 4.1 | 9 / 7 / 7 | 8 / 2 / 2 | 189 / 36 / 35 | 227 / 382 / 366 |
| `clusters` | 6.9 / 7.0 / 6.7 | 54 / 13 / 12 | 9 / 10 / 8 | 236 / 120 / 93 | 543 / 629 / 665 |
| `colliding-ids` | 6.0 / 6.9 / 7.1 | 14 / 8 / 8 | 8 / 2 / 2 | 188 / 63 / 61 | 603 / 567 / 564 |
| `critical` | 9.1 / 6.7 / 7.0 | 15 / 11 / 9 | 10 / 5 / 4 | 256 / 108 / 85 | 403 / 322 / 309 |
| `cycles` | 6.4 / 6.7 / 5.8 | 11 / 10 / 11 | 7 / 9 / 6 | 187 / 128 / 112 | 558 / 462 / 527 |
| `deep-tree` | 10.6 / 12.0 / 10.5 | 30 / 16 / 13 | 12 / 21 / 16 | 288 / 149 / 141 | 588 / 516 / 485 |
| `grid` | 6.1 / 4.8 / 4.4 | 8 / 7 / 6 | 4 / 2 / 1 | 94 / 39 / 27 | 561 / 599 / 636 |
| `grid-critical` | 9.6 / 8.8 / 7.4 | 19 / 17 / 11 | 10 / 12 / 6 | 255 / 147 / 104 | 559 / 510 / 530 |
| `grid-cut` | 10.4 / 7.9 / 5.2 | 19 / 10 / 8 | 5 / 8 / 3 | 105 / 104 / 52 | 552 / 568 / 604 |
| `hot-spot` | 6.8 / 5.1 / 4.0 | 13 / 8 / 6 | 6 / 2 / 2 | 70 / 38 / 26 | 567 / 525 / 500 |
| `hub-loss` | 6.7 / 7.4 / 7.2 | 20 / 76 / 65 | 16 / 17 / 11 | 373 / 316 / 226 | 553 / 599 / 603 |
| `hub-shatter` | 5.7 / 3.3 / 3.3 | 18 / 16 / 7 | 10 / 5 / 3 | 207 / 91 / 63 | 549 / 508 / 536 |
| `join` | 14.2 / 22.7 / 9.5 | 34 / 38 / 19 | 16 / 39 / 8 | 395 / 182 / 114 | 501 / 531 / 511 |
| `ladder` | 3.6 / 3.1 / 2.7 | 9 / 12 / 3 | 0 / 3 / 0 | 7 / 25 / 6 | 575 / 558 / 557 |
| `ladder-storm` | 15.8 / 90.9 / 13.9 | 22 / 124 / 18 | 23 / 92 / 27 | 670 / 527 / 358 | 564 / 678 / 550 |
| `late-graph` | 165.2 / 1.2 / 1.2 | 910 / 523 / 480 | 57 / 59 / 29 | 1481 / 1252 / 811 | 747 / 1287 / 1057 |
| `late-rungs` | 11.2 / 6.6 / 4.8 | 16 / 9 / 8 | 4 / 6 / 2 | 86 / 76 / 51 | 529 / 507 / 532 |
| `negative` | 6.7 / 8.2 / 8.4 | 16 / 13 / 13 | 8 / 4 / 3 | 216 / 117 / 93 | 524 / 477 / 448 |
| `nested` | 8.8 / 7.5 / 7.9 | 17 / 24 / 24 | 11 / 6 / 6 | 279 / 139 / 119 | 634 / 679 / 695 |
| `new-hub` | 7.9 / 6.0 / 5.2 | 14 / 27 / 23 | 29 / 7 / 6 | 242 / 187 / 145 | 566 / 509 / 510 |
| `new-path` | 7.4 / 8.6 / 8.1 | 14 / 14 / 9 | 9 / 7 / 4 | 233 / 87 / 77 | 98 / 72 / 63 |
| `old-bridges` | 7.5 / 7.0 / 7.0 | 16 / 11 / 10 | 10 / 4 / 4 | 213 / 99 / 88 | 593 / 635 / 661 |
| `one-pair` | 4.0 / 2.6 / 2.6 | 7 / 3 / 3 | 5 / 0 / 0 | 19 / 5 / 5 | 572 / 521 / 475 |
| `path` | 4.1 / 2.9 / 2.8 | 7 / 3 / 3 | 1 / 0 / 0 | 10 / 7 / 4 | 536 / 502 / 507 |
| `path-storm` | 14.9 / 13.9 / 10.4 | 18 / 16 / 18 | 21 / 24 / 15 | 593 / 379 / 352 | 578 / 518 / 503 |
| `pop-up-hubs` | 7.7 / 7.3 / 7.5 | 17 / 12 / 10 | 18 / 6 / 6 | 335 / 145 / 154 | 557 / 476 / 476 |
| `shuffle` | 19.8 / 74.1 / 27.2 | 38 / 93 / 36 | 40 / 77 / 29 | 715 / 336 / 274 | 573 / 560 / 562 |
| `stairs` | 10.6 / 10.9 / 9.9 | 15 / 17 / 17 | 11 / 14 / 5 | 279 / 109 / 82 | 550 / 507 / 507 |
| `star` | 7.3 / 3.2 / 3.1 | 8 / 4 / 4 | 7 / 1 / 1 | 124 / 29 / 21 | 700 / 516 / 511 |
| `tree` | 8.8 / 10.1 / 7.3 | 26 / 13 / 9 | 9 / 17 / 11 | 215 / 161 / 110 | 577 / 522 / 525 |
| `twins` | 8.5 / 5.7 / 5.5 | 25 / 8 / 7 | 6 / 2 / 2 | 152 / 46 / 37 | 542 / 610 / 610 |
| `ordinary` | - / 7.1 / 7.3 | - / 8 / 8 | - / 4 / 3 | - / 76 / 72 | - / 351 / 341 |
| `payments` | 6.0 / 5.6 / 5.5 | 11 / 7 / 8 | 5 / 2 / 1 | 124 / 48 / 35 | 569 / 646 / 662 |

**The aim was that no shape is slower than in 0.5, and it is missed.**

- **`shuffle`** takes 1.4 times as long here, and more with size and age. At scale 0.02 it took 126 ms against 33, where
  `ladder-storm` took 28 against 31. No other shape's epochs were compared with 0.5 at that scale.
- **`hub-loss`** has one epoch in 20 that takes 3.3 times as long.
- **`new-hub`, `nested` and `chords`** have a worst epoch of 1.3 to 1.7 times. Where we looked, that was the first after
  the load.
- **`negative`, `colliding-ids` and `new-path`** take 0.7 to 1.7 ms longer, with under half of the CPU. We did not find
  why.
- **The first load of a path** still takes 2.3 s against 0.7, in hops.

The peaks add up to 1% less than before.

## On real nodes

Two nodes of 16 workers shared four busy cores, at scale 0.005 with epochs of 400 ms. Cells are bfb3ac89 → with these
three changes alone. `ordinary` is the median of three alternate runs on seed 5120, and the others are single runs.
Every answer that was checked was right.

| Shape | p50, ms | CPU for an epoch, ms | Peak, MiB |
|---|--:|--:|--:|
| `ladder-storm` | 123 → 64 | 789 → 763 | 980 → 833 |
| `shuffle` | 150 → 68 | 769 → 717 | 815 → 856 |
| `late-graph`, which falls behind | 1,732 → 1,474 | 1,332 → 969 | 1,994 → 1,739 |
| `ordinary` | 23 → 21 | 237 → 236 | 599 → 598 |
| `team`, at scale 0.0005 | 96 → 62 | 445 → 396 | 615 → 620 |

The latencies are noisy: the old build's three on `ordinary` were 19, 23 and 52 ms. We do not credit these changes with
`team`'s.
