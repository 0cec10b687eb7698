# Bounding what lapses in one epoch

**The real machine.** While memory is nearly full, the ledger holds the time of a close to a limit that the job names.

## The problem

Any close may follow a long outage, so the forecast kept room for every sighting to lapse in one epoch. That was twice
the sightings' own size, and nodes refused them at about a quarter of their memory.

## The options

| Option | Why not |
|---|---|
| A fixed step of time for each epoch | It bounds nothing, since all sightings may lapse at midnight. A day's outage would take 1,440 steps of a minute, even with memory to spare. |
| The job lapses only so many, whatever the time | The output would not be exact for `closed_at`. |
| Several solves within one epoch | Journals, feeds and alerts all assume one. |
| **The job names a time, and the ledger holds closes to it** | Chosen |

Workers sample 2,048 records between them in each epoch, and add them to the sum that they already share. That gives 64
quantiles of `until`. A *step* is 8 of them, or the most that fall on one instant, and room is kept for a step and two
more. Links with keys count as lapsing at any time, since a floor can remove them.

The job reserves by the limit that is in the ledger, and never by the one that it wants. So any node may move the limit,
late or not at all, and the worst that follows is a refusal. A limit is set only when the forecast without it is over
seven eighths of what a node may use, and only if it is four epochs ahead. Other clusters behave as before.

## Wrong guesses

- **An eighth of the reserve is not enough.** Steps follow each other faster than their history expires. We first meant
  to have a step wait for that, but a cluster that other links have filled would then never move on. So each sighting
  outside the step still reserves 150 bytes.
- **Lifting the limit only at five eighths made a catch-up take 40 steps.** Each lapses an eighth of what is left, and
  the process does not shrink meanwhile. A limit that is holding the time back now goes as soon as the rest fits.
- **The first epoch after a leap ended the span that the leap had skipped.** With a limit, later steps' sightings would
  not have come back with `set-time-back`. The span now stays open while epochs are held back.

## What it gains

`a_lapse_takes_full_nodes_past_their_memory.py` fills three nodes of 512 MiB with sightings that end on 365 different
days, and then with other links. It kills one, and lets everything lapse as fast as the cluster allows. Each row is one
run.

| Case | Sightings taken before | Now | Peak, MiB |
|---|--:|--:|--:|
| Groups of three, with text ids, a limit and a flag | 460,000 | 820,000 | 359 |
| Pairs of numbers | 660,000 | 980,000 | 344 |
| Pairs of texts | | 690,000 | 343 |
| One flagged device | | 670,000 | 322 |
| One cut device | | 680,000 | 319 |

Those runs have [cold texts](cold-state.md) too, which do nothing for the second row. A later run on a starved machine
stopped at 560,000 and 710,000, with forecasts well under the limit, and so probably on its timeouts. It took 11 steps
and 1, and peaked at 375 MiB. A third took 980,000 pairs again, and first refused them at 32% of a node's memory.

With a timer, three such nodes took 460,000 text sightings before a batch had waited 8 s. All were killed, and two came
back once everything had lapsed. They closed one step at the limit, lifted it, and had caught up after 13 s, with a peak
of 331 MiB.

## What is left

- Rows that are awaited are still priced as if they all lapsed at once, so a load in one epoch gains nothing. A node of
  8 GiB refuses the first epoch of `bench --shape team --scale 0.002` with 668 MiB resident. That is the next
  bottleneck.
- The releases that lapses can cause are still reserved for in full.
- The forecast still infers sizes from the process, and `reserve` still models the job. One counted budget needs state
  that reports its bytes, and a bound like this one on a row of `ignored` or `hub_limits`.
