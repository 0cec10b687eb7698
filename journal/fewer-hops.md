# Solving in fewer hops

**The rings job.** Judge a set as soon as its boundary is zero, and send short cuts round the distributed union-find. An
ordinary epoch takes 4 to 7 hops and one wait, where it took up to 21 and two, but real machines show no gain yet.

## The problem

On 64 machines, solving an identity-like graph took 170 ms, which was half of the latency, for 9 ms of each core's CPU.
A trace showed about 21 dependent hops, two waits for the frontier, and a hot account's owner that got thirty times the
median worker's probes.

Our `identity` did not show that skew, because its hub links into a ring that is well connected without it. So we added
`identity-skewed`, whose hub holds small groups together. Its owner got 4,900 probes at scale 0.05, where the median
worker got 150.

## What each change gains

Each row adds one change to the row above. The graph is `identity-skewed` on 256 workers. The counts are medians of six
epochs at scale 0.05, from [`experiments/solve/hops.py`](../experiments/solve/hops.py). The time is one run of
`cargo xtask sim latency --machines 64 --replicas 1 --scale 1 --weight 128 --epochs 8 --shape identity-skewed`.

| Change | Hops | Waits | Messages | Most to one worker in a hop | Most kB to one worker | Virtual ms |
|---|--:|--:|--:|--:|--:|--:|
| None | 20 | 2 | 150k | 4,928 | 114 | 254 |
| Combine heavy segments' probes too | 19 | 2 | 142k | 840 | 36 | 166 |
| Leaves send their totals with the probe | 19 | 2 | 109k | 695 | 43 | 127 |
| Promote other light segments | 6 | 2 | 91k | 679 | 313 | 134 |
| Report at once, with no middle wait | 4 or 5 | 1 | 92k | 725 | 320 | 93 |

The third row also judges light sets at once, and drops one of the two probes of a link. It and the fourth are the final
code with `PROMOTED=0 REPORTED=0` and `REPORTED=0`, which the trace's patch reads.

**Promotion by itself gained nothing in virtual time.** That graph has only 16 new chains, so the hops that it removes
carry a few messages each, and the guard charges the coordinator's records at their full weight.

In the same guard, `identity` went from 124 ms to 91, and `payments` at weight 256 from 380 to 195. With records nearly
free (`--weight 2 --scale 0.0156`), an epoch without a search went from about 70 ms to 33, which is the price of the
hops and the wait alone. The progress tree changed between those last two runs. These runs promoted the parts of giant
rings as freely as any other segments.

## On real machines it has not yet paid

`payments` at scale 1, on replicas of 64 machines that were short of CPU, **still took 143 to 156 ms to solve** in three
replicas, and 289 in a fourth. Earlier runs of the old code, on other machines, took 110 to 125. Most epochs had five or
six hops, so the hops were gone and the time was not.

We suspect the coordinator's input. A run with the same load on each worker shows that it was sent over 3 MB an epoch,
mostly for promoted parts of the giant ring. Those parts are nearly all next to a heavy segment, so to promote them
saves only three hops:

| `payments` at scale 0.02 | Hops | Waits | Messages | Most kB to one worker |
|---|--:|--:|--:|--:|
| The old code | 8 | 2 | 56k | 29 |
| Nothing promoted | 7 | 1 | 52k | 62 |
| Everything promoted | 4 | 1 | 34k | 257 |

So parts of giants now get a quarter of the limit, which leaves them to the forest at scale 1.

One run of each graph, at scale 1 on 128 machines, then
[gave each epoch one of four settings in turn](../experiments/solve/rotate-limits.patch). These are the median ms to
solve in each of the two replicas:

| Setting | `payments` | `identity-skewed` |
|---|--:|--:|
| The defaults | 141, 249 | 203, 325 |
| With the middle wait (`reported: 0`) | 143, 150 | 225, 284 |
| No promotion | 145, 179 | 230, 207 |
| Everything promoted | 223, 377 | 214, 302 |

**Our guess that hops are the cost was wrong at this size.** To promote everything gave the fewest hops and, for
`payments`, the worst time, so the coordinator's load outweighs the hops that it saves. Neither promotion nor dropping
the middle wait shows a gain, and the defaults are not the best row. The aim was 60 ms.

**Many epochs take more iterations than they do at a small scale.** With the defaults, about two thirds of those of
`identity-skewed` reported 15 or more, where four to seven hops make 9 to 12. So did a tenth to a quarter of those of
`payments` in other runs. We suspect a search, and have not traced it. That is the first thing to look at next.

## The coordinator

It is the serial part. For 40,000 promoted segments (`new-path` at scale 0.02), about what the new chains are at scale
1, it is sent 1.5 MB. It spends 3 ms on their totals while the probes travel, and then 8 ms on the edges and verdicts.
`identity-skewed` at scale 0.1 with no cut-off sends it 0.6 MB and costs it 4 ms, so scale 1 could be ten times that.

| Change | Its gain |
|---|---|
| One message of verdicts for each worker, shorter totals, and local children kept at their worker | 354 kB to 320 at scale 0.05 |
| Fetching all of a report's sets before uniting them | 11 ms to 8, on a busy machine, with ranges that overlap |

We found no way to spread it that keeps the hops. The segments of a new chain share no key by which to choose a
coordinator.

## Considered, and not built

- **Probing before the close.** It removes no hop, because a chain in the last batch needs them all. The most that it
  could save is a part of the first hop's CPU, which is about 4 ms for the median of 256 workers at scale 1, and of the
  probes' bytes.
- **Learning the far end's block while a change is applied.** That would leave three hops, which we think is the fewest
  with a coordinator. But it adds a hop to applying the last batch.
- **Sending the coordinator only edges,** and summing totals at a root that it names. That has a fifth of the bytes, and
  two more hops among all workers.
- **Promoting a segment only once it meets one that is no leaf.** We estimate that this would spare the coordinator two
  fifths of its sets in `identity-skewed`, which are the centres of stars. But such a segment can be named in an edge
  without knowing it.

## What went wrong

- Two leaves each add the other's totals. With two old rings of one size, they chose different rings to continue.
  Digests were right and the feed was wrong, so the prototype, which checked only digests, had missed it. The order is
  now total.
- A group that was itemised had its weight counted twice, so the coordinator asked for rounds for ever.
- Combining can cost a search. If a hub's vertex lies in a dense cluster that spans blocks, that cluster only samples
  its links, and its neighbours' probes of the chain links may be combined away. With the guard's small blocks, three
  seeds had 25 searches in place of 13. With the real limits, 15 epochs at scale 0.1 had none.

## Every shape

All 38 shapes ran at scale 0.005 on four nodes with 64 workers, sharing 8 cores of a quiet machine, three times
alternately with the old code. That was before the two changes to the coordinator and the lower limit for giants. Every
digest was right. These are the medians of the runs' mean latencies, in ms, for the ordinary shapes, the largest gains
and the worst results:

| Shape | Before | After |
|---|--:|--:|
| `payments` | 27.9 | 23.0 |
| `identity` | 28.8 | 24.4 |
| `identity-skewed` | 23.0 | 19.3 |
| `new-path` | 49.1 | 29.7 |
| `hot-spot` | 32.2 | 21.5 |
| `path` | 35.6 | 23.9 |
| `tree` | 28.8 | 30.7 |
| `path-storm` | 49.9 | 54.1 |
| `late-graph`, which fell behind | 2,518 | 2,742 |
| `caterpillar` | 62 (60 to 101) | 76 (50 to 78) |

We then ran the final code on the doubtful shapes, most of them larger. The host was busy, so the first run of each
version timed out, and the new code's last run waited longest for CPU. These are both of the other runs. They clear
`caterpillar` and `late-graph`. They leave `cycles` and `path-storm` about a tenth slower, and do not settle `shuffle`
or `payments`.

| Shape | Scale | Before | After |
|---|--:|--:|--:|
| `identity-skewed` | 0.04 | 64, 60 | 58, 57 |
| `payments` | 0.02 | 33, 37 | 35, 44 |
| `caterpillar` | 0.01 | 86, 90 | 68, 65 |
| `late-graph` | 0.002 | 200, 162 | 171, 177 |
| `path-storm` | 0.005 | 63, 64 | 71, 67 |
| `path-storm` | 0.02 | 160, 125 | 167, 153 |
| `cycles` | 0.02 | 59, 54 | 63, 60 |
| `shuffle` | 0.02 | 249, 166 | 226, 384 |
| `ladder-storm` | 0.02 | 135, 127 | 132, 121 |
| `join` | 0.02 | 101, 94 | 99, 96 |
| `star` | 0.02 | 43, 45 | 45, 45 |
| `tree` | 0.02 | 47, 49 | 49, 48 |
