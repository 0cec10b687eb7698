# A last call before the close

**Progress and the engine.** End the early part of an epoch's input before the close, so that most of its solving is
done by then.

Each node ends the *early part* of an epoch's input a little before it expects the close, so that work which needs a
frontier can be done on most of the changes while nobody is waiting.

The rings job [no longer uses it](probing-ahead.md).

## The problem

Our first run of the full load on real machines (64 of 4 cores, 512 workers) gave these medians, in milliseconds. Each
stage is counted from the end of the one before.

| | Close reaches the workers | Loosen | Solve, and any flood | Name | Latency, p50 / worst |
|---|--:|--:|--:|--:|--:|
| `payments`, 46 epochs | 45 | 48 | 44 | 4 | 141 / 257 |
| `identity`, 84 epochs | 41 | 100 | 102 | 17 | 266 / 1,153 |

Loosening already ran as batches arrived. Solving could not: it must see every link of the accounts that it places,
which takes a frontier, and an open input holds every frontier back. So a whole second's solving came after the close,
as one burst of CPU and packets. A burst ends with the slowest machine, and three of the 64 were losing 0.5 to 1.6 of
their 4 cores to other tenants.

## Options

1. **Make solving cheaper.** Worth doing anyway, and [done](fast-rings.md), but the burst still grows with the rate.
2. **Solve speculatively,** and undo when a later change touches the piece. Every kind of message would need an inverse.
   We did not build it.
3. **Times with a sub-epoch,** so that an input can advance within an epoch. General, but it changes the progress
   protocol, whose argument is the heart of the product.
4. **Two inputs.** Batches go through one door until a *last call*, and through another after it. The first door's
   capability is dropped at the call. To progress tracking these are two ordinary inputs, so nothing in it changes.

We built the fourth: `Scope::input_in_two_parts`. The job runs a whole pass on the early part, and a second on the rest.
Nodes need not agree on when the call is, or record it, because an epoch's output may not depend on the order of its
records anyway. A replay makes no call at all.

## When to call

A node foresees the next close from the median of its last few, and calls three times its usual wait before that, or at
most two fifths of a beat. Our first guess was twice. That oscillated: a short wait led to a late call, the early pass
ran over the close, and the epoch then paid for both passes. With no steady beat there is no call, and every batch is
early. Checkpoints make way from the call onwards.

Later runs of `identity` at scale 1, on 18 machines of 8 cores, tested that limit. The early pass was still at work
after the close in 2 of 77 epochs with one replica, and 2 of 67 with two, so we left it. But finding the beat took three
epochs, which had no call, and the first was the slowest of one run (305 ms) and the fifth slowest of the other (355).
So the beat now belongs to the node, where it outlasts a generation. After a silence it is counted from the first batch,
and for one epoch it is guessed to be what it was, or a second. A seat with no epoch timed yet calls as early as it may.

Checkpoints used to foresee the next close from the last gap alone, so one close 100 ms late moved their margin 200 ms,
past the next. They now use the same medians. With two replicas they make way for the call of the one that is winning,
since that is the one that clients wait for.

## What it gained

`identity` at scale 0.25 on 16 machines of 4 cores, which is the load that each of 64 has at scale 1. The epochs of one
run took the settings in rotation, 12 each.

| Last call, before the close | None | 120 ms | 200 ms | 350 ms | As chosen above, about 190 ms |
|---|--:|--:|--:|--:|--:|
| Latency, p50 / worst, ms | 96 / 137 | 86 / 114 | 76 / 109 | 90 / 114 | 90 / 125 |
| After the close reaches the workers, p50 | 76 | 60 | 57 | 68 | 64 |

That is a tenth to a fifth, where we had hoped for a third. The two settings that are nearly the same differ by 14 ms,
which shows the noise. What is left is mostly hops, which a smaller pass does not shorten.

At scale 1 on [20 machines](runs.md#on-20-machines-of-8-cores) it was not enough: `identity` took 226 /
553 ms. There the early pass sometimes ran past the close, even with the call at its limit of two fifths of a beat. We
had taken solving for the problem because it was the largest stage at the median. The tail is in mending.
