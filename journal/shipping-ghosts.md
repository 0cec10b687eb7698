# Shipping ghosts in place of segments

**The rings job.** Ghosts were built as a new crate and swapped in whole. Shards are cheap, but the top's one thread
could not keep up, so a few middle forests now take most of its work.

[The experiment](fresh-rings.md) has the algorithm and its terms, and [the job's page](../crates/rings/README.md) says
what was built. [Columns](columns.md), [the load](placing-a-load.md) and [the conversion](converting-segments.md) have
entries of their own. This one is about the shards and the messages between them.

## Replace, and do not evolve

The first column is [a profile of segments](changes-beside-compaction.md) on an `ordinary` graph, in µs a change, on a
busy machine. The others are **estimates** of what each step towards ghosts would have taken off.

| Stage | Then | 1. Born beside a neighbour | 2. Hubs' links at one end | 3. Lasting edges, lazy moves | Left |
|---|--:|--:|--:|--:|--:|
| Merging and repacking | 5.9 | 1.0 | 0.5 | 2.4 | 2.0 |
| Probing and solving | 4.1 | 0.5 | 0.3 | 2.3 | 1.0 |
| Applying | 4.4 | 0 | 0.5 | 0 | 3.9 |
| Exchange, and the rest | 1.8 | 0.1 | 0.2 | 0.4 | 1.1 |
| **In all** | **16.2** | 1.6 | 1.5 | 5.1 | **8.0** |

So evolving would have given about half, and all three steps changed the same files. We built a second crate instead,
and deleted the first once the stages' tests passed on it. The job went from 16,700 lines to 13,200, with its unit
tests, and 650 more decode old checkpoints.

## What it costs

The simulator's `lockstep` counted these at scale 0.004, on the first build that was right. Segments' figures are the
bounds that its test had, which were about a tenth above their counts. Both have two barriers.

| Graph | Hops after the close | MB to all ranks | MB to the busiest ranks |
|---|--:|--:|--:|
| `payments` | 16.5 → 11 | 62 → 44 | 7.2 → 6.7 |
| `identity-skewed` | 16.5 → 12 | 68 → 47 | 6.8 → 5.8 |
| `ordinary` 1 | 19.3 → 12 | 80 → 50 | 14.6 → 12.0 |
| `ordinary` 2 | 19.5 → 11 | 77 → 54 | 9.7 → **10.7** |
| `ordinary` 3 | 17.5 → 11 | 69 → 45 | 10.4 → 6.6 |

That build sent 71 bytes a change on 16 real machines, where the aim was 70, and its workers took 7.5 µs a change.
**It did not keep up at scale 1,** because of the top. [Where the time goes](where-the-time-goes.md) has those runs.

## Messages that race

The experiment ran in lock step, so each rank heard another's messages in order. The engine promises no order.

| Race | What we chose | What we did not |
|---|---|---|
| A ghost's later label overtakes an earlier one | Each message names the old label too, and the home follows the trail. That is one to four more bytes, and no state unless a message is early. | A version for each ghost needs room at the home, and a tombstone for one that has gone. |
| Later totals, or a later verdict, overtake earlier ones | These travel in numbered parcels, since they have few senders or few receivers. | Numbering all traffic would cost a header for each message with 512 workers, whose parcels would hold about one. |
| An account is freed while a row is on its way to its old home | Rows wait for the barrier that moves need anyway. | The experiment stamped each entry with the epoch of its last look-up. Every look-up would then be a write that is saved. |
| A removal overtakes its addition | The sum goes below zero. If the far end has no vertex, the row goes round by that end's owner. | Asking for the far end's home with every removal adds a hop to half of all rows. |
| An account moves, and loses its links before any reaches its new home | The move itself makes the vertex there, so that it is freed later. | The experiment would have leaked its directory entry. |

The audit and the oracle found no bug in these rules, in some thousands of shuffled runs with restores and rollbacks.

Nothing goes from every worker to every other. Shards tell the top's worker their sizes when those change by a 32nd, and
it tells everyone the crowded ones when that list changes.

## The top's traffic

These are counts for each 10,000 changes of `ordinary` graphs, at scale 0.005 with 32 workers, over epochs 121 to 140.
Cells are edges + totals that reach the top, and in brackets the labels that it placed.

| Moves | Seed 1 | Seed 203 | Seed 8101 |
|---|--:|--:|--:|
| Any small tree, once in 20 epochs, as in the experiment | 9,670 + 2,560 (1,940) | 7,610 + 3,680 (3,020) | 4,840 + 2,770 (3,630) |
| **Only a tree that shares one account, once in 10** | 6,370 + 2,190 (1,730) | 7,060 + 3,720 (2,750) | 4,510 + 2,850 (3,320) |
| The same, once in 3 | 6,820 + 2,550 (1,480) | 6,850 + 3,860 (2,720) | 4,730 + 3,350 (3,040) |
| The same, once in 40 | 5,990 + 1,800 (2,420) | 7,920 + 4,020 (3,680) | 4,620 + 2,470 (3,730) |
| The same, in every epoch | 9,040 + 4,320 (3,430) | 21,400 + 18,500 (17,000) | 9,760 + 8,380 (7,890) |
| None | 5,730 + 1,450 (4,010) | 9,100 + 3,950 (6,740) | 4,580 + 2,130 (3,820) |
| The chosen rule, and labels follow their vertices | 5,710 + 2,170 (1,610) | 6,590 + 3,700 (2,610) | 4,220 + 2,850 (3,220) |

With a sweep in every epoch, we infer that the two trees of a pair change places for ever.

**Most of what is left cannot be spared.** For each 10,000 changes, 3,200 to 3,800 ghosts come or go, since a link
between two shards has. Only 500 to 2,100 change label.

| Idea | Result |
|---|---|
| When a tree is cut or merged, its label goes with most of its shared vertices | It spares 3 to 7% of the messages, for 70 lines and a sort at each repair. It is [kept as a patch](../experiments/labels-follow-their-vertices.patch). |
| A tree with one edge reports to its neighbour's shard, and never reaches the top | Not built. Such trees are in half of the messages on three seeds, but in an eighth on seed 1. The neighbour must often report in their place, so we estimate a gain of 10 to 40%. It adds a hop each way, and news of a giant would go from every worker to every other. |
| A tree whose neighbours all have many edges is settled on its own shard | Not built. Such trees are in 3 to 17% of the messages. |
| A late epoch is sent on in portions of 1,024 changes, so that the top starts sooner | With 8 workers, half of the reports had come after 60 to 100 ms, against 90 to 120. It took 2.7 times the steps, and the epoch ended no sooner. We dropped it. |

## A middle level

On real machines the top needed about 2.5 times less work than tuning had left it. So we asked what the same algorithm
would do one level up. [A patch](../experiments/the-job-on-its-own-top.patch) feeds the job its own top's traffic, with
labels as accounts. On five seeds, four middles left the top 17 to 50% of its messages, and each took 30 to 40%. Moves
at that level gained under a tenth, so we left them out.

That estimate had a directory of labels, which costs up to three hops. What we built has none. A port's remainder names
its middle, and the shard guesses its neighbour's. It adds three hops: from middle to middle, up to the top, and down
again.

These are single runs at scale 0.02 with 48 workers, over epochs 20 to 39, on a machine that was twice overloaded. Times
may be off by half. The build with one top also lacked two later gains, of about a fifth together, so the ratios flatter
the middles. Cells are the top's messages and ms an epoch, and then the busiest middle's.

| Middles | Seed 8101 | Seed 40710 | Seed 1 |
|---|--:|--:|--:|
| None | 30,100 in 10.6 | 42,700 in 11.8 | 46,700 in 9.6 |
| 4 | 9,900 in 3.1; 7,800 in 4.7 | 19,900 in 4.1; 11,000 in 6.3 | 15,800 in 2.5; 13,400 in 8.0 |
| **6** | 11,000 in 3.1; 5,700 in 3.6 | 22,200 in 4.7; 7,500 in 4.8 | 23,400 in 4.0; 10,900 in 7.6 |
| 8 | 11,200 in 4.2; 4,100 in 4.7 | 23,400 in 5.1; 5,800 in 4.0 | 29,300 in 5.6; 6,400 in 6.4 |

**With six, the busiest thread has 2.9, 2.5 and 1.3 times less to do.** A middle takes two to three times as long for a
message as the top did, since it also publishes, and hears from ghosts. So all of this level together costs two to four
times the CPU. More middles leave more for the top, so this will not carry five times the rate.

The simulator's `lockstep`, with 52 workers and so six middles, shows the price. We raised its bounds on hops and on all
bytes to a tenth above these counts, and lowered those on the busiest ranks. The figures with one top are its earlier
bounds, less a tenth.

| Graph | Hops after the close | MB to all ranks | MB to the busiest ranks |
|---|--:|--:|--:|
| `payments` | 11 → 13 | 41 → 44 | 3.4 → 2.6 |
| `identity-skewed` | 12 → 15 | 47 → 56 | 4.9 → 4.1 |
| `ordinary` 1 | 12 → 15 | 51 → 63 | 9.9 → 6.0 |
| `ordinary` 2 | 11 → 14 | 55 → 62 | 9.3 → 4.9 |
| `ordinary` 3 | 11 → 13.8 | 45 → 52 | 6.4 → 3.6 |

With two middles the busiest thread gained almost nothing on `ordinary`, and lost a quarter to three fifths on awkward
shapes. So a cluster with under 32 workers has one.

A tree that could follow several neighbours at first took the highest class. On seed 1, two thirds of the traffic then
drifted to one middle.

## Where pairs of new accounts are born

The plan gave one shard 65,536 pairs at a time, so that a knot of new accounts is born whole. With 16,384, at scale 0.02
with 64 workers, that shard applied 1.8 to 2.9 times the median's rows. With each owner's pairs dealt one by one it
applied 1.2 to 1.6 times, and the top heard 0 to 4% more on `ordinary`, and 23% more on `identity-skewed`. We chose
2,048, which lies between, and did not measure it.

## Wrong guesses

- **We took races for the main risk.** They cost two small rules. The top was the first item on the plan's list of
  doubts, and it should have been built and measured first.
- **We expected leaves to be the remedy for the top.** On the worst seeds its traffic is links among small trees inside
  a giant, which no local rule settles.
- **The plan had a second graph for sums below zero, and saved what each vertex had told.** One graph holds all sums,
  and what was told follows from the forest, so it is rebuilt after a restore.
- **The plan had ghosts count in their trees, and homes make up for them.** Then each ghost that came changed two trees'
  totals. Now an account counts only at home.

## What is left

- **The top and each middle are one thread,** and only worker 0 is kept off slow machines. Once the top is behind, it
  also idles while the shards seal their journals, open the next epoch and pass its rows on. Sealing alone was a quarter
  of a shard's time.
- **A flood on an account that is not yet a hub** falls on one owner and one home until the news has spread. Segments
  had deputies for that.
- **Awkward shapes** are in [the entry on the top](cost-of-the-top.md).

## Why it was kept

Neither design meets the target on [128 machines](where-the-time-goes.md). Ghosts take
[less CPU and fewer bytes](cost-of-ghosts.md) on every `ordinary` seed, and ran 300 epochs there, which segments never
did on such a graph. Against that, they take more memory, recovered later from the loss of 63 machines, and are
[slower on half of the awkward shapes](cost-of-the-top.md#awkward-shapes). The two never ran the same seed on the same
real machines, so those runs do not say which has the better tail.

One test changed after the [second reading](outside-check-of-ghosts.md).
`history_ends_where_its_bytes_do_unless_a_paged_read_holds_it` failed in 14 runs of 24. We infer that the account that
it looked up often had a quiet shard, whose own budget was not full. It now reads the list of hubs, which asks every
worker, and passed 48 runs of 48.
