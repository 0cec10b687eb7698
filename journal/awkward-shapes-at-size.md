# Awkward shapes at the target's size

**Measuring and testing.** Estimate `hub-loss`, `twins`, `tree` and bursts on 128 machines, and compare all 35 shapes
with the last release.

## Without real machines

The aim is a p99 of 300 ms, or for `hub-loss` no epoch over 1 s. **None of these has run on real machines.**

The job alone at scale 1/32 on 16 workers gives each worker the target's share. Its CPU is the sum of the busiest
worker's in applying, probing and solving. Virtual time is from `cargo xtask sim latency --epochs 8`, at scale 1 with
512 workers. The rows marked * ran on 128 machines, and the others on 64 with one replica. Each figure is from one run,
and the CPU is from before [probes were kept](outliers.md).

| | Busiest worker's CPU, ms | Virtual ms, median / worst | What we expect |
|---|--:|--:|---|
| `payments` * | 14 | 107 / 128 | It took 190 ms at the median. |
| `identity-skewed` | 18 | 124 / 134 | It took 198. |
| `tree` | 43 | 123 / 152 | 250 to 300 at the median, so a miss |
| `twins` | 23 to 32 | See below | About 190, and 240 in the epochs that search |
| `hub-loss`, the first loss | 102 | 511 | 0.7 to 1 s |
| `hub-loss`, the gain | 83 | | A little less |
| `payments` in bursts * | | 337 / 370 | A miss |
| `identity-skewed` in bursts * | | 344 / 360 | A miss |

- **A burst misses even in virtual time.** Half of it is storing: each of eight nodes takes in and codes an eighth of
  the epoch. Applying takes 80 to 97 ms, and solving no longer than usual.
- **Epoch 1 of `tree` and of `twins` is five to eight times as slow as the rest.** The first makes a pass over most
  blocks, and the second makes the sketches of a whole ring.
- **Every second epoch of `twins` must search,** for one new link among a million.
- **The simulator cannot time `twins` on 32 machines or more.** It falls seconds behind there, with 24 messages of
  probing for each of applying. With the job's real limits that is 0.2, so we blame the simulator's tiny blocks. On 16
  machines a search adds 10 to 17 virtual ms.
- **The hub's owner is no longer the limit.** With all 5M links and 512 workers, at scale 0.025, it handles 352,000 ends
  in 40 to 60 ms. But the load made its segments along the hub's links, so the first loss leaves millions of open
  segments. We expect 3M messages in solving, and the labeller at its limit of edges. The second loss took a fiftieth of
  the messages.

## Beside edfac79

The aim was that no shape is more than a tenth slower or larger. **That is missed:** by 2 shapes for latency, 6 for
memory and 13 for CPU, which are in bold.

Each cell is edfac79 / 73fa34e9, as the median of three alternate runs. A quiet machine of 32 cores ran eight shapes at
a time, each on 4 cores, and each build fed itself. Every digest was right. Loads of a whole graph took 28 to 85% of
their old time. The worst epochs varied too much to compare, by up to four times between runs.

```sh
scripts/shapes.py p=target/release/tidewater --shapes SHAPE --scale 0.01 --epochs 20 --seeds 4601 \
    --up-flags="--workers 8" --bench-flags="--epoch-every 400ms"
```

| Shape | p50, ms | Peak, GiB | CPU for a change, µs |
|---|--:|--:|--:|
| `ageing` | 97 / 54 | 0.92 / 0.81 | 22.9 / **32.1** |
| `broom` | 30 / 32 | 1.08 / 0.77 | 9.5 / **11.1** |
| `caterpillar` | 396 / 158 | 2.29 / **2.69** | 41.3 / 39.5 |
| `chords` | 81 / 72 | 0.88 / 0.77 | 21.8 / 17.1 |
| `cliques` | 16 / 15 | 0.49 / **0.57** | 12.1 / 12.7 |
| `clusters` | 19 / 17 | 0.96 / 0.84 | 16.1 / 14.9 |
| `colliding-ids` | 18 / 13 | 0.86 / 0.77 | 11.4 / **13.3** |
| `critical` | 54 / 34 | 0.74 / 0.73 | 24.3 / 25.1 |
| `cycles` | 39 / 26 | 0.93 / 0.89 | 112.6 / 88.4 |
| `deep-tree` | 39 / 26 | 0.90 / **1.00** | 27.6 / 27.5 |
| `grid` | 17 / **20** | 0.95 / 0.81 | 7.7 / **11.8** |
| `grid-critical` | 45 / 28 | 0.89 / 0.80 | 21.3 / 22.9 |
| `grid-cut` | 33 / 36 | 0.95 / 0.82 | 34.9 / **43.5** |
| `hot-spot` | 14 / 14 | 0.88 / 0.74 | 3.5 / **5.8** |
| `hub-loss` | 36 / 19 | 0.88 / 0.81 | 25.2 / 14.9 |
| `hub-shatter` | 28 / 22 | 0.92 / **1.23** | 17.1 / **19.8** |
| `join` | 53 / 43 | 1.21 / 1.15 | 17.1 / 18.3 |
| `ladder` | 13 / 12 | 0.92 / 0.80 | 10,625 / 10,375 |
| `ladder-storm` | 82 / 80 | 1.32 / **1.49** | 25.9 / 25.8 |
| `late-graph` | 10,976 / 2,818 | 2.67 / 2.62 | 5.2 / 2.5 |
| `late-rungs` | 20 / 14 | 0.89 / 0.76 | 4.9 / **6.7** |
| `negative` | 44 / 26 | 0.93 / 0.92 | 8.3 / **9.8** |
| `nested` | 26 / 19 | 0.99 / 0.87 | 20.0 / 12.7 |
| `new-hub` | 32 / 21 | 1.15 / 1.05 | 12.8 / 9.8 |
| `new-path` | 42 / 32 | 0.28 / **0.39** | 7.4 / **10.4** |
| `old-bridges` | 23 / 18 | 0.96 / 0.85 | 24.3 / 15.0 |
| `one-pair` | 12 / **36** | 0.90 / 0.79 | 2.1 / **3.4** |
| `path` | 12 / 10 | 0.89 / 0.75 | 15,750 / 16,500 |
| `path-storm` | 111 / 59 | 1.79 / 1.73 | 35.2 / 28.8 |
| `pop-up-hubs` | 27 / 21 | 1.35 / 1.47 | 17.3 / 16.7 |
| `shuffle` | 113 / 89 | 1.82 / 1.61 | 31.5 / 25.6 |
| `stairs` | 30 / 32 | 0.95 / 1.01 | 12.0 / **18.0** |
| `star` | 25 / 21 | 0.95 / 0.74 | 11.9 / **15.8** |
| `tree` | 29 / 24 | 0.91 / 0.87 | 15.8 / 17.2 |
| `twins` | 23 / 19 | 0.94 / 0.84 | 13.5 / 12.8 |

- **The latency of `one-pair` is not mended,** nor is that of `grid`. With
  [a fix](bugs/one-link-waited-for-the-close.md) it took 11, 13 and 13 ms on a busy machine, against 9, 12 and 15, but
  we took that fix back.
- **Much of the CPU is for increments and undo logs,** by profiles of `grid` and `stairs`. In a run of `stairs` the old
  build saved nothing after the load, and the new one had saved 18 epochs. We left that, since it buys the quick
  recovery.
- **Undo logs and probes that wait both take memory.** In one run on overloaded cores, `hub-shatter` peaked at 1.26 GiB,
  at 1.09 with no undo logs, and at 1.06 with no probing ahead. Neither explains `new-path`.
