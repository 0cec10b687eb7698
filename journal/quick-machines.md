# Choosing the quick machines

**The real machine.** Among hundreds of small machines, give the workers to the 72 with the shortest round trips.

## The problem

The guard foresaw 335 ms for [the second run on 250 machines](small-machines.md#the-second-run), whose first epochs took
1.1 to 1.3 s. We thought that its packets were too cheap. They were not: its median member was about as busy as the real
one.

**The machines differed.** With equal work, the 64 members of one replica were 33% to 84% busy, and the same machines
stayed slow throughout. Every hop ends with the slowest. The guard's machines now take 65% to 175% of the median's time,
and with that alone it gives 1,375 ms.

## Where the messages come from

These are what one real member of 64 sent, from 10 s of its trace. It was behind, and saved for a part of that time.

| Message | In a second | In an epoch with no save |
|---|--:|---|
| Records | 600 | About 310 while compacting, 270 while applying, and 170 while solving |
| Their acknowledgements | 60 | |
| Reports of progress | 46 | |
| Fragments, and confirmations of others' | 65 | |
| Pings | 20 | |
| Raft, heartbeats and receipts | 27 | |

Its workers computed for 130 ms an epoch, and sent 2.5 MB. Solving sent only 62 KB in its 170 packets. Each dependent
hop costs up to a packet to every neighbour on the grid, twice, however little it carries.

## Finding the quick ones

Stolen time does not show them. It appears only once a machine is nearly full, so every idle spare looked good, and the
first swap exchanged slow members for random spares.

Round trips do. Among 92 real spares, the median of 50 pings had a correlation of 0.8 with how busy the machine was.
Those spares were 15% to 62% busy. Of the 28 whose usual round trip had been shortest, none was over 37%. A mean picked
about as well as that minimum, but work lengthens it, so it could not compare members with spares.

## What each change gains

These are virtual times in ms, from
`sim latency --machines 250 --cores 1 --weight 96 --shape identity-skewed --workers W`, with one seed and 8 or 10
epochs. Differences under 30 ms mean little.

| Members | Chosen | Median | Worst |
|---|---|--:|--:|
| 2 × 64 | By id | 1,375 | 1,447 |
| 2 × 49 | By id | 742 | 919 |
| 2 × 36 | By id | 334 | 602 |
| 2 × 49 | By round trip | 331 | 528 |
| **2 × 36** | **By round trip** | **280** | **332** |
| 2 × 25, on the grid | By round trip | 270 | 334 |

We did not take 25. By the real trace, records alone would take 60% of such a member's core.

**Pacing gained nothing,** so it is unchanged. We had expected longer rests to relieve the slow machines.

| With 2 × 36 | Median |
|---|--:|
| As it is | 280 |
| Rests of 400 µs a packet, not 600 | 275 |
| No longer rests before the close | 279 |
| Reports four times as far apart | 290 |
| That, and a rest for 10 packets after any flush | 330 |
| That, and rests of 1,000 µs, twice as long before the close | 355 |

**The guard's `payments` is at the edge.** Members are 80 to 90% busy, and medians are 500 to 800 ms. Two runs that
differed only in the gap between reports fell 3 s behind. The guard charges `payments` about twice the work of
`identity-skewed`, where 128 real machines find them alike, so it is too harsh on one or too kind to the other.

## On real machines

Each layout had one run on 250 machines, with `identity-skewed`. **Both miss 300 ms, and neither keeps up for good.**

| Members | Median, ms | The replica that saves | Added by freezing 124 |
|---|--:|---|--:|
| 2 × 36 | 498 | 7 to 16 s behind, and the cluster fell behind from epoch 96 | 84 s |
| 2 × 64 | 523 | As far behind | 49 s |

So the guard is still too hopeful, by nearly half, and it was wrong that the size matters much once the quick machines
are chosen. It also hardly sees the saver's lag. The runs showed two causes, whose fixes were in
[the fourth run](small-machines.md#the-fourth-run).

**Congestion windows cut a checkpoint into small packets.** A window shrinks when echoes are 8 ms late, and on a full
core they always are. A saver's bundles of about 200 KB waited 150 to 190 ms for their sockets. From that we infer 4 to
8 KB to a stretch, and so about 1,000 packets a second and as many echoes. No counter of messages shows those, and the
guard prices a message whole. Above 128 nodes, each relay's connection now keeps a stretch of 26 KB unless its echoes
take 200 ms. In a model of an otherwise idle core, the share that goes on a checkpoint's bytes rises from 45% to over
60%. With 32 KB it was 67%, but a link of 24 Mbit/s then had a queue of 431 ms.

**The slowest machines relayed every checkpoint after the freeze.** Only 54 spares were left for 72 members. They passed
on 26 GB in 150 s, and some carried 1.8 GB at 99% busy, while the members were half idle. Where under half of a column
is live spares, all of its live nodes now take their turn.

A saver's pings of late holders now also share the relays and receipts of its fragments. In the guard that took a
saver's confirmations, pings and receipts from 192 a second to 161. Two seeds' medians went from 285 and 280 ms to 256
and 271.

## A thousand machines

These are virtual times at scale 1, on two replicas of 125. Each run takes over ten minutes and 9 GB, so they are short.

| Producers | Graph | Epochs, in seconds | What was full |
|--:|---|---|---|
| 8 | `identity-skewed` | 1.1, 1.8, and over 2 when we stopped it | The takers, the member with the hottest worker, and then the savers |
| 16 | `identity` | 0.9, 1.2, 1.5, 1.5, 1.5, 1.7 | The takers, the savers, and nearly the leader |

A taker sends each batch to 32 relays and hears from each, which is 800 packets a second however little it takes. With
a checkpoint's fragments too it is full, and a close then takes 650 ms. We did not mend that, or time a recovery.
Gathering bulk for 400 ms in place of 100 made the load's checkpoint 6 s later, and we stopped that run before its
epochs.
