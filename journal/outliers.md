# Probing more where a sample has led nowhere

**The rings job.** Let labels show which segments would have to search, and have those probe all their links at once.

## The problem

On 128 machines `identity-skewed` took 87 ms to solve at the median, and 120 to 140 at p90. **We first blamed searches
for the median, which was wrong.** An epoch with no search takes 75 to 85 ms: about 35 until the labels leave, and 45
for 170,000 totals and verdicts. Searches make the tail. Each adds about 35 ms, and a later run had one on the critical
path in 13 of its 32 slowest epochs.

At scale 0.2 and 0.25 we listed the segments of every set that searched. Each set was a group of accounts in two or
three segments, of weight 100 to 20,000, with 10 to 370 links between them and a few to the giant ring. We had thought
that the load makes those. But they keep coming: when a link goes, half of a group falls off a heavy segment, and its
other half is elsewhere already. Often the search comes in that very epoch.

## Options

The job ran alone, with the target's share of the graph on each worker. Each figure is from one run.

| Option | Epochs that searched | Its cost |
|---|---|---|
| None | 6 of 70 at scale 0.25, and 4 of 70 at 0.2 | |
| Probe all links of any segment under 32,768 that has one for 16 of its weight, or fewer | 0 of 70, at 0.25 | About twice the probes. Thousands of parts of the large group look just the same. |
| Such segments ask to merge in every epoch, and only light neighbours agree | 1 of 70 | The parts of the large group merge with each other, and so rejoin it later. |
| **Outliers,** if they are light | 1 of 100 | 45 outliers in all |
| **Outliers up to twice that weight,** on a new seed | 0 of 100, against 4 without | |

[A patch](../experiments/solve/probe-or-merge-eagerly.patch) has the two that lost, and
[another](../experiments/solve/count-by-worker.patch) has the counters that it needs.

A label is exact where a guess from a segment's shape is not. A new outlier's probes take about four thin hops, beside
the totals and verdicts. At scale 1 we expect one in two epochs of three, so **it could cost the median a few
milliseconds,** and only real machines can say.

## Light segments keep their probes

A light segment used to withdraw and send all its probes at each change, which an outlier could not afford. It now keeps
those that still hold, as a heavy one does. These are thousands of messages for probing ahead in one epoch, at scale
1/64 on 8 workers:

| | Before | After |
|---|--:|--:|
| `identity-skewed` | 34 | 25 |
| `tree` | 395 | 139 |

At scale 0.004, `deep-tree`, `critical`, `join` and `ladder-storm` sent 29 to 58% of what they had. `grid-cut` got
worse, by about 1,200 messages an epoch in solving. We think that parts of its smaller ring are taken for outliers
there.

## What went wrong

At first every segment with two probes kept them through a change within it. So it probed the link out that such a
change makes for a moment. The guard on 16 machines caught that, as 1 ms. A segment with fewer than 16 probes now
withdraws them, as it did before.
