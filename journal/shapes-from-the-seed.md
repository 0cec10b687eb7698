# Shapes that we cannot tune to

**Measuring and testing.** The shapes `ordinary` and `team` draw their structure from the seed, so a figure is the worst
of several graphs that nobody has seen.

## The problem

We reported that 128 machines met the target. They did on `payments` and `identity-skewed`, whose seeds change only
which accounts play each part. Two graphs that were written without sight of the job then fell 66 and 150 s behind.
Nothing timed text ids, sightings, limits and flags together, though that is what users send.

## `ordinary`

Residents lie in groups of 3 to 11. Seven to ten streams share the changes, each with its own share, lifetime and swing.
Every seed has busy hubs, floods, links within groups, strangers near the density of a giant ring, and lone new
accounts. The other streams are drawn from those, and from repeats, knots and many small hubs. All traffic follows a
sawtooth of 10 to 25% around its mean. The hot account and the upheavals are those of the older shapes.

| Option | Verdict |
|---|---|
| A program of its own that writes CSV | It found the late graphs. But it cannot work in parts, and the fast oracle cannot check it. |
| Streams as sliding windows | Chosen. Parts, `generate`, the oracle and the simulator come for nothing. |
| Lifetimes in units of a stream's own traffic, as the older shapes have | Rejected. Removals then equal additions in every epoch, so the graph never grows or shrinks. |

Epochs are shuffled, which would break up a flood. So the floods, and one stream that is drawn, come last and in order.

## `team`

Scale 1 is the second target: 1.2B live sightings among about 1.4B ids, 1M flags, 200,000 rows and 20,000 look-ups of
five ids in each epoch. `--rate 5` is its peak.

| A way to pass too easily | What the shape does |
|---|---|
| Short or recurring ids | Ids are a kind and a UUID. About four new pairs in five bring a new one. |
| Nothing lapses in a short run | The backfill has links of every age. A quarter to all of them are rounded to the minute, and lapse together in every 60th epoch. |
| Only renewals | A third to two thirds of the rows renew a sighting. |
| Hubs far from the limit, and no flags | 3 to 8% of the links go to addresses whose expected degree is the limit. Flags come and go, and part 0 reads every alert. |
| A pinned name for the giant | Names are hashes. |
| Readers and producers that wait | All times run from a fixed schedule. Look-ups never wait for each other, and producers only once four epochs are unanswered, or 20 unannounced. |
| Reading old epochs, or a hot set | Look-ups read the latest epoch, and report how far behind it was. A third of their ids are of any age. |
| Sampled answers only | Whole digests, alerts and look-ups are compared with a model in three epochs, or as many as are asked for. |

The length of the run, the faults and the count of machines are up to whoever runs it.

Epochs close at made-up times, one second apart, so that the answers do not depend on the clock. The model solves an
epoch from nothing, from the generator's account of what is in force. A test compares that account with the sum of all
rows. It takes about 50 bytes a link, by arithmetic, so the planted chains are the check at any scale: each must have
its exact alert in its own epoch.

The model gives each id its first code. At scale 1, two ids share one in about a quarter of the seeds, by arithmetic,
and the digest then differs with no fault. At scale 0.1 that is one seed in 400.

## First figures

One node with four workers, `--scale 0.002 --rate 10 --epochs 62`, in the development build on an overloaded machine. So
the times show only which epochs are dear.

| Seed | Backfill of 2.4M rows | Median | Worst | Alerts | Look-ups, p99 |
|--:|--:|--:|--:|--:|--:|
| 101 | 15.6 s | 85 ms | 333 ms | 4,434 | 19 ms |
| 102 | 15.4 s | 95 ms | 213 ms | 3,853 | 18 ms |
| 103 | 15.5 s | 102 ms | 518 ms | 5,790 | 23 ms |

The worst epoch was the 60th each time. Every check passed.
