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
