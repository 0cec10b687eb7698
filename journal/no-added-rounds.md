# No ordinary event adds a round

**The rings job.** The labeller finds the components that samples have left open, and deputies route a flood without
spreading it.

## The problem

On 128 machines, two ordinary graphs made every epoch late. Among 700,000 open segments every rare case comes in every
epoch, and all workers wait for it. Such epochs had 5 to 7 barriers after the close, where the tuned graphs have 2.

- A segment whose three probes all reach leaves had no label. So it could not be an [outlier](outliers.md), and
  searched.
- A worker remembered four outliers, and the others searched.
- One account that flooded a batch made every worker drop its probes, even if it was spread already. A link that is
  repeated can never be spread.

## What we chose

An earlier study built both cures, and counted them on a payroll graph at scale 0.1:

| | Barriers | Hops | MB after the close |
|---|--:|--:|--:|
| Before | 7 | 47 | 94 |
| The labeller checks components | 5 | 33 | 92 |
| Repeats are added up, deputies route, and an account is hot four times later | 4 | 34 | 31 |
| Both | 2 | 19 | 30 |

The product differs from those prototypes as follows. The figures are from `cargo xtask sim lockstep` on `ordinary`.

- **A deputy's allowance follows the block that has most of the account's keys.** The prototype allowed a 64th of the
  limit for each block in the slice. That is up to 64 times too little where a block has one stretch of keys.
- **Any sample leads to a cut.** Fewer than eight used to be ignored, so an account just over the limit paid three
  barriers in every epoch and was never spread. Without these two changes, seeds 2 and 3 had 4 and 3 barriers at scale
  0.02. With them both had 2, at 0.004 and at 0.05.
- **The labeller takes 2²² edges, where it took 2²¹.** Each worker has an equal share, and on seed 1 the busiest ran
  out. Four times the limit took that seed from 20 hops to 18, and from 74 MB to 53. Four times the probes ahead gained
  nothing.
- **Doubt is bounded.** The largest open component is spared, and a worker probes at most 8,192 links, from the segments
  that have fewest. Otherwise a giant ring of under 256 segments would probe every link that it has.

| `ordinary`, scale 0.05 | Barriers | Hops | MB to the busiest | MB to all |
|---|--:|--:|--:|--:|
| Seeds 1 to 3, before | 5 to 5.8 | 31 to 48 | 5.7 to 16.7 | |
| Seed 7004, before | 7 | 47.5 | 5.5 | 98 |
| Seed 7004, after | 2 | 17.0 | 3.5 | 50 |
| Fresh seeds 7001 to 7005, after | 2 | 16.2 to 19.2 | 3.5 to 9.7 | 38 to 58 |

At scale 0.004, `star` fell from 42 hops and 6,400 MB to 15 and 57, and `hub-loss` and `grid-cut` gained too. `clusters`
and `old-bridges` stayed within 7%. `twins` sent its busiest rank half as much again at that scale, all in its searches,
but only 4% more at 0.02.

Outliers are no longer remembered. New ones come in every epoch of a large graph, so remembering the old saved no hop.

## Limits that follow a worker's size

The yardstick gives each worker a 512th of scale 1, and so hid a cliff. Sixteen real machines with 64 workers took 300
to 500 ms to solve. Each worker had eight times the open segments, but could still send only 16,384 probes ahead. The
rest left after the close, and went through the forest.

The limits on probes ahead, on doubt, on reports and on passes now count once for each 786,000 of a worker's vertices.
At worst that holds about 6 bytes more for a vertex. We counted seed 1 at scale 0.0625 on four workers, which is that
load for each:

| | Barriers | Hops | MB after the close | CPU-seconds an epoch: in good time; late |
|---|--:|--:|--:|--:|
| Fixed limits | 4 | 31 | 151 | 1.79; 1.48 |
| Limits by size | 2 | 14 | 17 | 1.76; 1.66 |

## What went wrong

**Adding up repeats gave a wrong digest,** on one fresh seed of five, and only from scale 0.05. A load kept one large
sum for each link, and took a second as replacing the first. Until then only a link's first sum could be large. The
prototype had the same flaw, and the crate's tests passed with it. A load now takes a large sum in parts.

A batch's first change to a link is kept even if the rest cancel it. So the job still meets every account that the input
names, and can release its text id.
