# Checkpoints as chains of increments

**Durability and recovery.** Save what has changed every few epochs, with a rotating slice of the state.

With 63 of 128 machines frozen, edfac79 took 55 s to announce again, and replayed 82 epochs. Every checkpoint was the
whole state, so it took 40 to 60 epochs to save. [Tracking changes](tracking-changes.md) covers the engine's side.

## Decisions

- **The manifest is flat.** Each chunk lists the segments for which it is still needed, and a seal takes its images out
  of the older chunks' lists. A list of whole increments would keep a full save until the first rotation ended. A
  restore would then fetch up to two and a half states, a minute or two after every load.
- **Only small chunks share a blob.** One blob for each node would save packets, but a restore deals the workers afresh,
  and must fetch a whole blob to decode any of it. With eight workers a node it would fetch everything eight times.
- **Trimming is apart from sealing.** A seal used to wait up to a minute for a slower replica, which would have stopped
  the increments. The ledger now keeps that replica's base and epochs. This alone ended a known bug, in which a bulk
  load waited 33 s for a replica on a thin link.
- **After any dropped cut, the next save is full.** So the engine never merges two sets of changes.
- **Operations cross builds.** We meant to save in full before every handover. A halted or idle job cannot, so
  operations are stored data like the values themselves.
- **The other ways to plan a checkpoint remain,** and save in full. They can go only once a cut can be chosen after the
  next epoch has begun.

## What it gains

On one machine of 32 cores, seven nodes ran `payments`, and three were frozen with the leader. These are three
alternating runs each of `scripts/steady-recovery.py --scale 0.1 --epochs 35`. Every answer was right.

| | Full saves (0615825d) | Increments (7ce256e1) |
|---|--:|--:|
| Stall, s | 7.4, 8.3, 8.1 | 6.0, 6.1, 5.2 |
| Epochs unsaved at the fault | 34 | 6 |
| Checkpoint at the fault, GB | 2.1 | 3.3 to 3.6 |
| Sent for checkpoints, MB an epoch | 0 | 222 to 234 |
| Latency, median, ms | 35, 41, 37 | 38, 36, 34 |
| Latency, worst, ms | 47, 54, 57 | 72, 55, 74 |

No full save had fallen due yet, so the first column has neither its worst stall nor any cost of saving.

On 128 machines at scale 1, one run each, with 63 frozen:

| | Full saves (0615825d) | Increments (7ce256e1) |
|---|--:|--:|
| Stall, s | 41 | **34, which misses the 30** |
| Epochs replayed | 49 | 21 |
| Checkpoint, GB | 32 | 43 |
| Latency, median and worst, ms | 394, 618 | 383, 559 |

Of the 34 s, about 4 went on detection and 10 on the replay. That leaves 19 for the slowest member's restore; the
quickest was 11 s ahead of it. A gigabyte of chain therefore costs about as much as an epoch of replay, so trading one
for the other gains little. Ten seconds needs survivors that keep their state.

## Wrong guesses, and what was changed for each

Virtual time is from `cargo xtask sim latency` on 16 machines, one seed each.

| What we saw | The change | What it gave |
|---|---|---|
| An increment had a deadline of 4 s. One that was larger than expected became overdue, and ran through closes. | The deadline of a full save | The worst epoch fell from 219 ms to 110. Operations on blocks came in at the same time. |
| The time after the close understates the work. At scale 0.01, `identity` was cut so seldom that a third of it changed, and up to 38 epochs were unsaved. | Input of 1/256 of the chain also makes a cut due. | Not timed alone. |
| We expected 110 MB of changes an epoch at scale 1, and there were 385. With their images, an increment took 17 epochs on 128 machines. | A slow or young chain gets fewer images. Fragments are at least 32 KiB. | Not timed alone. |
| Increments went three times as fast as a full save. They still ended with the slowest member, and epochs were late while the rest were sending. | One and a half times | With the row above, the worst epoch fell from 20 ms over the median to 6. |
| After the freeze, members of the saving replica sent 1.5 GB each, and the others 0.7. We infer that they coded the dropped checkpoint's chunks again, as 65 whole copies. | Those writes are cancelled. | Not timed alone. |
| A chain could take a third of a tight disk, and left an open epoch no room (`--tight-disks`, seed 700056). | It may exceed the state by an eighth of the spare room. | The seed passes. |

In virtual time on 128 machines, increments give a median of 167 ms and a worst of 180, against 166 and 174 with
`--full-saves`. At most 8 epochs pass between seals, against 15. The busiest machine handles 5,800 packets a second,
against 5,200. So increments shorten the replay, and do not reduce the traffic.

## Checks

The simulator ran 200 seeds from 700000 in each of 16 modes at 7ce256e1. One failure is in the table. The other,
`--straggler --seed 700081`, sealed no increment: a lossy node won an election, and the recovery took just over 30 s.
That one is not fixed.

Two seeds that once failed did so again. `--tight-disks --seed 820701` passed after the changes above, and its cause was
not found. `--overload --edition 8 --seed 10344` exceeded the bound on a machine's queues as two paused holders woke. It
passes now that rebuilding keeps to the limit on pending bytes.

After these changes, 150 seeds from 730000 ran in each of five modes. `--tight-disks --seed 730135` recovered late, with
syncs of 5 s and epochs sent ahead. It looks like [a known bug](bugs/recovery-on-slow-and-full-disks-is-late.md).
