# One budget for background bytes

**Durability and recovery.** Start only the checkpoint bytes that will be finished before the next close, by measured
speed.

Start only the bytes that the other nodes will have finished before the next close, going by how fast they have finished
the rest.

## The problem

On 16 machines of 1 core with links of 100 Mbit/s, 13 of 100 epochs took over 300 ms, in bursts about 20 epochs apart.
Those were the checkpoints. We had made them polite about *when* a chunk starts, but three chunks of 4 MiB, once coded,
are over 2 s of such a link. The margin of 150 ms before a close was arithmetic on a link of 200 MB/s. That figure was
also in the schedule and in the cost of a recovery. Restores had a window of their own, and a congested engine was fed
at 8 MB/s.

## The options

| Option | Verdict |
|---|---|
| Small chunks, always | Argued. Each chunk is a fragment for every node and an entry in the log, and [those are what swamps a large cluster](overlay.md#what-250-processes-on-one-machine-found). |
| A setting for the link's speed | Argued. It is wrong as soon as a host gets busy. |
| Leave it to the transport's lanes | Argued. They order bytes only until those leave the process, and do nothing for a disk. |
| A window that aims at a fixed delay | Argued. It wastes the long quiet after an announcement, or overruns the close. |
| **Measured speed, times the time that is left** | Chosen. It is [one small type](../crates/cluster/src/checkpoint/budget.rs), for saves and restores alike. |

The speed is bytes finished over the time in which any were under way, from taking a chunk to its commit, so it covers
links, disks and processors at once. The quickest transfer's time is added to the time left. Without that, a long round
trip would look like a narrow link, and the budget would shrink to nothing. Chunks are a third of the budget, from 64
KiB to 4 MiB, so a quick cluster sends what it did.

A save is *overdue* when it is 2 s behind a straight line to its deadline of 20 s. That replaces two degrees of being
behind a pace of 16 MiB/s, which a slow link could never have kept.

## What it gave

Eight nodes in the stories' world, with 128 MiB of state and 170 epochs. Links are capped after the load, and an urgent
message waits behind at most 100 ms of bulk. Times are simulated, and an undisturbed epoch takes 20 ms. The story
`checkpoints_on_slow_links_make_no_epoch_late` keeps three of these rows.

| Links, Mbit/s | Replicas | Epochs over 300 ms, before / after | Worst, ms | Epochs with a checkpoint under way |
|--:|--:|--:|--:|--:|
| 1,600 | 1 | 0 / 0 | 20 / 20 | 2 / 2 |
| 1,600 | 2 | 0 / 0 | 20 / 20 | 3 / 3 |
| 250 | 1 | 0 / 0 | 20 / 20 | 2 / 2 |
| 100 | 1 | 2 / **0** | 1,154 / 20 | 4 / 5 |
| 100 | 2 | 2 / **0** | 782 / 20 | 6 / 8 |
| 25 | 1 | 49 / **0** | 14,224 / 32 | 51 / 19 |
| 25 | 2 | 28 / **0** | 2,502 / 102 | 47 / 42 |

At 25 Mbit/s with one replica, the old rules also started a needless generation. The "after" column includes the
ledger's new flow control. With the budget alone, the worst epoch at 100 Mbit/s was already within 300 ms.

With nothing capped, we timed the commit that brought the budget against the one before it, alternately, on one machine
that was busy with other work. That was
`scripts/shaped-load.py --nodes 8 --replicas 2 -- --shape identity --scale 0.02`, and every answer was checked. Only the
load's own checkpoint fell in these runs, so they say nothing of background saves.

| | Before | After |
|---|--:|--:|
| Loading and saving, median of six, s | 3.9 | 4.0 |
| The same, in three earlier runs of 50 epochs, s | 10.6, 5.9, 6.2 | 8.4, 7.9, 7.7 |
| Latency in those, p50, ms | 14, 15, 17 | 14, 14, 25 |
| The worst epoch, ms | 38, 20, 56 | 26, 25, 49 |

## What we got wrong

**We first kept the measured speed for a whole generation.** The first checkpoint after the links were capped then began
with the old speed, and was exactly as bad as before: 1,154 ms. Each save now starts small, as TCP does after a pause,
and grows fourfold with what has been finished.

**We trusted the ledger's word that chunks were making progress.** It counts on a silent holder for 5 s, so a member
that could store nothing was found out that much later. That failed a story, and seed 24 of `--straggler`. Progress is
now taken as sure only as of that long ago.

## Work that is making progress is not abandoned

Sealing a checkpoint trims the one before, and used to wait a minute for a replica that was behind. A restore that took
longer was overtaken and began again, and on slow links would never have ended. Sealing now waits for as long as that
recovery makes progress, unless the disks are full or data is unreadable. A bulk load has a client waiting, so it waits
up to a minute for a replica that is still at work on it, and 10 s for any other.

The feeder's 8 MB/s existed because an engine's backlog may be records of later epochs, which only the oldest epoch's
completion can release. The engine now says how much of its backlog [drains by itself](exchange-flow-control.md), and
the oldest epoch waits only for that.

## What was not merged

- **The schedule** decides *whether* to save, from the length of a replay and the room on the disks. A budget for bytes
  says nothing of either.
- **The close predictor** also times the [early cut-off](early-cut-off.md).
- **The pace** of 16 MiB/s stays, as a ceiling. A budget alone would save a small state in one burst on every core at
  once.
- **Repair** is paced inside the ledger, where its bytes are.
- **One guess at a speed is left:** that input which has never been timed is computed at 10 MB/s a node. It only makes
  the leader more patient during a bulk load.

The "before" of 13 late epochs is from real machines, and the "after" on this page is not.

## A save that outgrows its plan

Six of the seeds from 1,000 to 2,499 of `cargo xtask sim cluster --resume` had not trimmed their input when a check
expected it. We first blamed the check, and dropped it. Left to run on, all six did trim, 6 to 37 s later, so nothing
was stuck. But some saves took 34 to 48 s against their deadline of 20 s, with nothing in their way.

A save's pace is its guessed size over its deadline, and in five of the six the state was growing faster than the guess.
In seed 1600 a member planned 1.1 MB at 55.5 kB/s, had 2.6 MB, and took 47.7 s, which is just the quotient. Being
overdue let it run at more times, but never faster. A save that is both overdue and larger than planned now drops its
pace, and only the budget limits it. That can happen only once it is 2 s past its deadline, so no other save changes.

| Seed | 1594 | 1600 | 2154 | 2245 | 2438 |
|---|--:|--:|--:|--:|--:|
| Wait for the trim, before | 6.7 s | 28.2 s | Over 30 s | 26.2 s | Over 30 s |
| After | 3.1 s | None | 26.5 s | 10.6 s | 24.4 s |

In the sixth, 1577, every disk had just been replaced, and the trim was 8 s late. Other changes have since made that
seed run differently, and it trims in time. The fix has run only in the simulator and the stories.

A late trim loses nothing, and is no bug by itself: input is kept for longer. The check counts epochs, which are very
short in these runs, while a save is paced by the clock. `seeds_that_once_trimmed_their_input_late_trim_it_in_time`
wants at least one run to be late only so that its bound of 30 s is put to the test. Smaller checkpoints left none of
1,500 seeds late by the count of epochs. So the bound now applies to every run that has yet to trim, and two of that
test's seeds wait 24 and 25 s.
