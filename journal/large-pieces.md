# Large pieces

**The rings job.** Let the larger piece stay put, drop a remembered branch in one hop, and talk to a solver in lists.

**Replaced:** the rings job now uses [segments](segments.md), and the code that this page describes, with its `hops`
example, is at commit `2154db2`.

We blamed the one worker that solves a large piece, but most of the time went in forwarding its facts and in losing it a
hop at a time.

## The problem

At scale 1 on 20 machines, `identity` took 226 ms at the median and 544 at p99. Groups of 25,000 to 100,000 accounts
hang from its largest ring by a few links each, and one is cut off or joined in over half of all epochs.
[We had planned](rings-tail.md#what-is-left) to spread the solving of such a group over all workers.

First we measured the critical path. The `hops` example now runs 512 workers on 64 seats, and adds up, hop by hop, what
the busiest seat has to do beyond the median one. Its estimate for our real machines is 3 ms a hop, twice the CPU time
measured here, and 200 MB/s. It errs on the slow side: real hops overlap, and the root of the progress tree starts
solving a hop early, which counts twice.

A run at scale 1 takes 48 GiB and seven minutes, so we mostly used scale 0.125 with
[a patch](../experiments/rings/full-size-groups.patch) that keeps as many groups of 8,000 or more, and the island, as
scale 1 has. The same patch prints each hop's messages. **The machine was busy throughout,** with a load of 30 to 80 on
32 cores, so trust the hops and bytes more than the times.

## What we found

1. **A large piece's facts were forwarded up to eleven times.** A loss gave way to any small ring that touched it, and
   to other losses at random. A group of 60,000 is touched by dozens in each pass, so its 2.5 MB went from worker to
   worker: 31 MB and 360 ms in one early pass. Now small rings give way to losses, a loss to one that began higher in
   its tree, and all of them to a whole ring or branch.
2. **A group took 30 to 50 hops to lose:** ten or so down its thread and up to its hub, twenty through it, and as many
   again if another group hung from it. But a solver had seen nearly every such group before, when it was attached.
   Workers now remember it as a *branch*, and drop it in one hop when its stem is lost.
3. **Each account was a message** to the solver, and another back. They now go in lists, one for each worker.
4. **The solver** took 0.5 to 0.8 µs an account, before encoding its messages. With lists, no heap, and each link read
   from one end, it took about 0.3. With the 55% of accounts that are leaves set aside, about 0.2.

## In all

`BIG=1 MIMALLOC_PURGE_DELAY=-1 hops identity 0.125 200 64 6 311 512`, with the patch. The two ran side by side, on a
seed that we had not used, and every digest was right. The second was built just before we stopped making branches of
groups with many offers.

| p50 / p90 / p99 / worst | Before | After |
|---|--:|--:|
| Hops after the close | 20 / 26 / 36 / 69 | 20 / 23 / 28 / 30 |
| The busiest seat's CPU beyond the median's, ms | 20 / 49 / 142 / 284 | 13 / 23 / 42 / 48 |
| The busiest seat's bytes, MB | 0.7 / 2.9 / 13.4 / 39.9 | 0.5 / 1.1 / 2.4 / 4.8 |
| **Estimate from the close, ms** | 105 / 191 / **413** / 931 | 92 / 122 / **157** / 187 |
| Estimate for the early pass, ms | 207 / 469 / 859 / 892 | 127 / 188 / 262 / 322 |

Step by step, on seed 301, the busiest seat's bytes at p99 were 30.2 MB, then 7.0 with the new order, and 4.7 with
lists, over 70 epochs. Over those epochs the most hops went from 58 to 54, and with branches to 41.

Over 1,000 epochs (seed 321, at `441ac20`, every digest right) the estimate from the close was 91 / 126 / **171** / 312
ms, the hops 19 / 23 / 29 / 47, and the early pass 127 / 194 / 276 / 329 ms. The ordinary work at this scale is an
eighth of the real thing, so add to these.

At scale 1, with tracing on and before leaves were set aside, 70 epochs had an estimate of 170 ms at the median and 291
at worst, and 291 and 420 for the early pass. That run was stopped before its digests were checked.

Eighteen of the [unseen workloads](unseen-workloads.md) ran before and after (scale 0.002, 10 epochs, seed 7). No median
CPU time rose by more than 36%, and no worst by more than 37% but one: `random-1.5` had an epoch of 1,545 ms against
184. Its worst epoch varies widely. In six further pairs of 20 epochs it was 169 to 733 ms before, and 94 to 175 after.

**The hot account** joins or leaves the island of 100,000 in one epoch of 40.
`BIG=1 hops payments 0.03 170 64 6 312 512` had four such epochs. In the one whose solving came after the close, the
busiest seat's excess fell from 51 to 26 ms. In the three early ones it fell from 83 to 150 ms to 26 to 40, and the
bytes from 8 to 34 MB to 4.3. Other epochs were unchanged.

Since a solver is now quicker, a ring of up to 175,000 accounts is dissolved in a merge, and not 130,000. We saw pieces
of 127,000, where two groups hung together. The new limit is a judgement, and was not measured.

## What we did not keep, or did not build

- **Flooding a large piece** spreads the work, but takes a hop a level again, and two more waits. The losses above
  showed 20 to 45 levels, which at 3 ms each is more than solving now costs. Not built.
- **Keeping the group's tree, and shifting its ranks.** Each new thread would add its length to every rank, with nothing
  to bring them down, and ranks above 254 are not noted. Not built.
- **Leaving merged rings their own handles,** with a graph of handles above them, would make a merge free. But a group
  that was in the ring at epoch 0 has no handle, so we would still need all the above. Not built.
- **Leaves that do not report at all.** We found a race on paper: a leaf's old offer would look good, since the solver
  would not know that it had been lost.
- **Less patience with deep losses.** With 40% of changes at the close (`hops identity 0.06 100 16 40 302 64`), a depth
  of 3 in place of 6 saved one hop of 20 at the median and none at p99, for 60% more bytes. Dissolving rings four times
  as large as well saved two, for 124% more.
- **Shorter paths between pieces.** In a model of 120 new chains, pointing a piece at the latest that it had heard of
  left the slowest at 13 hops. The time is in the requests to unite, not in the facts that follow.
- **Solving a large piece while the rest is still loosening,** and again if it changes. A worker cannot tell when its
  piece has gone quiet, and a wasted try would hold up the stage. Not built.

## What is left

- **The median epoch still takes over 20 hops.** At scale 1 three things end at about the same time: pieces uniting (hop
  16), rings that a deep loss had dissolved (16), and losses in rings too large to dissolve (17). Curing one alone gains
  little.
- **One worker still solves a piece,** in about 25 ms for 100,000 accounts.
- **Branches must be learned.** A group's first loss after epoch 0, or after a recovery, is as slow as before.
