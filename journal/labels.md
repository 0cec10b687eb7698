# Labelling sets on one worker

**The rings job.** Send one worker six bytes for each probed edge, so that an ordinary epoch is solved in four hops.

## The problem

On 128 machines `identity-skewed` took 160 ms to solve, and `payments` 62. We added up the traces' steps and packets in
bins of 5 ms, which said more than the critical path did.

- **A hop among all workers takes 6 to 17 ms,** even when it is thin. A replica sent about 1,100 packets in each bin,
  whether they held 10 kB or 150 bytes.
- **The forest ran for 100 ms and more,** on ever fewer messages. Random ranks on a chain of 39 make a tree of depth 10,
  and about 16 in the worst of 2,000 chains. The count of iterations had hidden that, since a step sends all its
  messages at the time of one.
- **In a slow epoch of `payments` the coordinator was 40 ms behind.** Each step of each worker sent it a report, over
  13,000 in all.
- **A search added 25 to 50 ms.** We had blamed searches for the slow epochs that alternate with quick ones. But
  `payments`, which hardly searches, later alternated too.

## Options

We argued these, and built the last.

| Option | Why not |
|---|---|
| Promote every light segment | 100,000 totals are 4 MB for one worker |
| Pointer doubling | Seven hops among all workers, and it suits only paths |
| Run the forest ahead, as a hint | It helps no chain that comes in the last quarter of an epoch |
| Send one worker only the edges, by segments' ids | Twice the bytes of numbers, and two hash look-ups an edge |
| **The same, by numbers that each worker gives out** | |

Labels also tell a worker which of its heavy segments are in one ring. So they replaced promotion, and the groups that
were guessed from the last epoch. A small cluster now takes four hops where it took two.

## What it gained

Counts for one epoch of the job alone, at scale 1/32 on 16 workers, with limits to match:

| | `Unite` | `Adjacent` | `Join` | Reports | Edges labelled |
|---|--:|--:|--:|--:|--:|
| `identity-skewed` before | 2,526 | 2,417 | 3,572 | 70 | |
| After | 0 | 0 | 2,459 | 35 | 5,391 |
| `payments` before | 2,561 | 2 | 723 | 52 | |
| After | 0 | 0 | 0 | 16 | 4,235 |

**On 128 machines `identity-skewed` then took 105 to 160 ms in five traces, where we had expected 45.** Traces are kept
mostly of slow epochs. In the quickest, the edges took 40 ms to gather, the labeller 10, and totals and verdicts 45.
The median worker had sent its edges after 7 ms, and the slowest after 30. So we made four more changes. They have not
been timed on real machines yet.

| Cause | Change |
|---|---|
| Verdicts and probes kept every machine's packets flowing while the slowest workers were starting | Verdicts wait for the labels |
| Those probes came from the few hooked segments of `identity-skewed` | A worker hooks only if it has 160 candidates. Probes after the start fell from about 300 to 10, at scale 1/32. |
| Some worker always took 6 to 9 ms to start, against 1.3. About one in eight makes a pass over a block. | A worker makes its first two passes ahead |
| The labeller began only when all edges were in | It unites them as they come |

## Awkward shapes

Median CPU for a change in µs, in the job alone at scale 0.016 on 8 workers. Each ran twice, in turn, on four cores of a
busy machine. The third column also has the changes to prefetching, which we did not time apart.

| Shape | edfac79 | Before labels | With labels | And postponed plans |
|---|--:|--:|--:|--:|
| `cycles` | 117, 108 | 97, 86 | 65, 61 | |
| `path-storm` | 43, 42 | 40, 37 | 24, 27 | |
| `grid` | 7.8, 7.8; later 7.4, 7.1 | 10.6, 9.9 | 11.3, 9.1 | 7.4, 6.6 |

`grid` had been made dearer by probing ahead. Each change within a heavy segment gives it a link out until both ends are
applied, so its plan of 120 probes was made twice. Such a plan now waits for the close. The time from close to
completion was still 22 ms against 17, in runs that differed by more than that.

## What failed

Searches in `identity-skewed` come from a group of a few thousand accounts that lies in two light segments, with a
hundred links between them and a few to the giant ring. We think that the load cuts such groups. At scale 0.15, 4 of the
first 60 epochs searched. Neither of these clearly helped, so we kept neither.

- Eight more rounds of compaction after a load: 3 of 150 epochs searched, all among the first 23.
- Sparse segments with many links asking to merge up to 32 times as often: 2 of 100.

## Still unexplained

Every second epoch is 27 to 34 ms slower, on both graphs. Whether those are the odd or the even ones differs between
runs, and in one run their batches were also acknowledged 12 ms later. So the cause is probably outside the job.
