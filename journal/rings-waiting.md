# When the rings job waits

**The rings job.** Run free, work before the close, and wait twice.

**Replaced:** the rings job now uses [segments](segments.md), and the code that this page describes, with its `hops`
example, is at commit `2154db2`.

It runs free within a stage, does the first stage as batches arrive, and after an ordinary epoch's close waits twice.

On 64 machines [an empty wait takes 4 ms, a wait after an all-to-all hop 15 to 22, and a free hop about 3](pacing.md).
We designed the job believing that any wait cost 6 to 8 ms, and changed it when those were measured.

## Free-running against lock-step

[`experiments/rings/lock-step.patch`](../experiments/rings/lock-step.patch), applied at `80caa87`, makes the same job
wait for the frontier at every hop. These are hops from close to completion, p50 / p99, with a wait counted as two:
`cargo run --release --example hops -- SHAPE 0.02 200 16 LATE`.

| | `payments` | `identity` |
|---|--:|--:|
| Lock-step, everything at the close | 35 / 49 | 57 / 95 |
| Free-running, everything at the close | 15 / 20 | 22 / 34 |
| Free-running, 5% of the changes at the close | **14 / 16** | **19 / 26** |

Counting flatters lock-step, since each of its hops ends with the slowest packet of all. On 64 machines, 40 hops with no
work in them took 669 ms in lock step and 119 ms running free. Nor can lock-step begin before the close, because the
open input holds hop 0.

## Early work against everything at the close

Early work saves few hops, as the table shows: the last 5% of the changes include some nearly as deep as any. What it
saves is volume, and so time.

| Close to completion, p50 / worst of 14 epochs | `payments` | `identity` |
|---|--:|--:|
| Every change arrives with the close | 49 / 54 ms | 49 / 81 ms |
| Changes are spread over the second | **13 / 14 ms** | **23 / 32 ms** |

That is `cargo run --release --example measure -- SHAPE 0.05 14 16 8 EPOCH_MS 7`, with 0 and 1000, on a machine that was
busy with other work.

`identity` gains less, because its small rings are solved after the close. In our generator most changes to them only
add or remove a spare link, so those are now applied as they arrive. Side by side at scale 0.04, that took the median
from 98 to 60 ms (`f047616`).

## Five waits to three

As first written, every epoch had a stage in which workers counted their shares of large rings, and a last one in which
homes sent names back for the feed. Each was an all-to-all hop and a wait.

- An account that a solver places is now counted at once, and its tally follows in the same stage. If a flood moves it
  again, it is counted again. The counting stage is left for floods.
- The feed stores a handle, and finds the ring's name when it is read. Nothing comes back from the homes.
- An account that has been placed tells its neighbours its rank at the start of the next epoch. In a busy `payments`
  epoch those were four messages for each account placed, and all came after the close.

The stages after loosening went from 8 hops to 5 or 6.

## Three waits to two

Homes used to wait for the last tally before naming their rings. On 16 machines that stage took 15 ms of `payments` and
22 of `identity`. But sums can be added in any order, and the digest can follow each step, so a home now applies tallies
as they come. What does need the final figures moved: the feed's renames are worked out when read, and rings are
reweighed as the next epoch begins.

The catch was that a flood needs every share of a ring to agree on its weight, and an offer made just before a
reweighing carries the old one. Tallies already say what weight a share has, so the home corrects it, before the flood
can begin. After loosening, an epoch went from 5 or 6 hops to 3.

## Two passes

With [a last call](early-cut-off.md) the job runs twice in an epoch. Two things needed care.

- **A worker began the late pass of one epoch while the epoch before was still at work.** It had waited for the stage
  before, as always. But times are only partially ordered, and `(5, 9)` is not before `(6, 7)`. With one pass, stage 0
  had always stood in between. Seven rehearsal tests failed at once.
- **A close must not cost a second pass** when there was no last call. It books one, so that an idle worker still begins
  the epoch, and a worker that has begun already drops it.

## One capability for a stage

The engine hands an operator each batch with a capability for its own hop. Sending each batch's results at that hop
would cut a step's output into many small parcels. So a worker keeps one capability for a stage, and sends everything
with it. The cost is that an announcement's `iterations` is less than the longest chain of messages. We did not measure
the alternative.
