# Probing ahead of the close

**The rings job.** Send probes while changes are applied, drop the compaction at the cut-off, and keep the coordinator's
input small.

## The problem

On 128 machines, `payments` took about 70 ms to apply its last changes and 150 to solve. The first traces showed three
causes that no model had.

- **The compaction at the [cut-off](early-cut-off.md) often ended near or after the close.** Two fifths of the epoch's
  changes waited for it, and apply then took 130 to 180 ms.
- **Solving began with a flood:** about 28,000 messages and 1.6 MB for each machine in 60 ms.
- **The coordinator then used 70 ms of CPU.**

We had decided [against probing before the close](fewer-hops.md#considered-and-not-built), because it removes no hop.
That was wrong, since a hop with few messages is much quicker than one with many.

## The first version

- Each open segment keeps its probes waiting at their targets, and withdraws them when it changes.
- The job has one input and no cut-off. All merging is done as the next epoch starts.
- Every light part of a giant ring was *hooked*: it sent one probe, with its totals. A hooked segment that a probe
  reached got a *proxy* at the coordinator.
- A worker promoted up to 768 probes, where it had 512.

These counts are from the job alone, at scale 1/32 on 16 workers, which is the target's load for each worker:

| After the changes are applied | Messages | kB | Hops | CPU, ms |
|---|--:|--:|--:|--:|
| `payments` before, with no cut-off | 66,160 | 1,530 | 7 | 31 |
| After | 504 | 36 | 5 | 13 |
| `identity-skewed` before, likewise | 53,650 | 1,921 | 9 | 48 |
| After | 4,649 | 251 | 6 | 49 |

The machine was busier in the later runs. Probing ahead cost 30 ms of CPU an epoch for `payments`, and 65 for
`identity-skewed`, which is about a tenth of all their work. In the guard on 128 machines, apply and solve went from 88
ms to 57.

**On real machines it gained nothing.** With several [pacings in rotation](pacing-by-cost.md), `payments` solved in 60
to 90 ms in its first epochs, and in 200 by epoch 150. `identity-skewed` took 267. The flood was gone, but the
coordinator was sent 2.8 MB in epoch 63 and 7.5 MB in epoch 147, and 5.8 MB in `identity-skewed`. **It handles only 25
MB a second there,** an eighth of what small tables had suggested here.

We infer that the growth came from proxies. Parts of a few thousand vertices split off faster than they merge, and have
so many links that probes often reach them. We could not confirm that on one machine. At scale 1/128 such parts had
under 2% of all links after 4,000 epochs, and a run at scale 0.4 did not load in its time.

## The second version

- Only parts with at most 12 links out are hooked, so few are reached. Larger ones use the forest.
- All workers together promote 16,384 probes. At scale 1 the new chains are therefore left to the forest.
- A root hands its children to its parent, so a small ring's verdict takes one hop.
- A group's growth is reported as one sum, without its ids.
- Segments that no message waits for are settled after the first messages have left, in short steps.

These landed together, and we have no figure for each alone. One run of each graph on 128 machines, with other changes
to the ledger and the placement, then gave these medians in ms:

| Graph | Solve before this work | In the first version | In the second | Latency then, p50 / worst |
|---|--:|--:|--:|--:|
| `payments` | 141 to 149 | 142 | about 85, with little drift | 276 / 498 |
| `identity-skewed` | 215 | 267 | about 157 | 343 / 501 |

Apply took another 75 to 110 ms, counted from when the close was logged. **So the aim of 80 ms for both is missed by
more than half.** A hop among all machines costs 10 to 15 ms however few its messages, because it ends with the slowest,
whose workers get about a third of a core each while packets move. The forest takes about ten such hops over the new
chains, and the coordinator still computes for about 30 ms meanwhile.

## Searches in ordinary epochs

| Cause | How we knew | What we did |
|---|---|---|
| A hub's heavy segment has hundreds of heavy neighbours and may report twelve. The one link to the large group was usually dropped. | By reading. It fits two thirds of real `identity-skewed` epochs. | The probe's target unites itself with its own proxy for the hub. |
| A heavy segment whose probes all reach light ones finds no neighbour. | By reading. It fits a tenth or more of real `payments` epochs. | Each such light segment reports one edge for it. |
| A hook to an account with a proxy never left the worker. | In the first version, a fifth of `identity-skewed` epochs searched at scale 1/32. | That segment probes its other links too. |

After those, no set searched in 220 epochs of `identity-skewed` at scale 1/32, or in 250 of `payments` at 1/50. At scale
1, few epochs of `payments` did, but both traces that we read of `identity-skewed` still had a search, of about 45 ms.

Scale 1/8 with limits an eighth as large showed two more causes, in 4 of the 35 epochs that we looked at. A sparse heavy
segment's three probes can all lead nowhere, so it now sends six. And a dense cluster of a few blocks has a few lasting
links to the rest, so the links that a search finds are now remembered.

## What went wrong

- A proxy has no totals, so its probe can reach a ring that is already whole. That ring was then counted twice. The
  random tests found it before it landed.
- A proxy that no plan went on to use was missing from the forest, which could stall an epoch or panic. The tests of
  `crates/fraud` found it.
