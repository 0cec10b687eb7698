# Fewer cuts, fewer images, and quicker savers

**Durability and recovery.** Cut at most every sixth cheap epoch, count a filling history as state and not as changes,
and let a late member pack several workers at once.

## The problem

The scorecard's worst seed sent 450 bytes of checkpoints for a change. Its [changes alone](coded-numbers.md) are 118,
and coding on eight nodes makes those 206. We printed what was sent at each seal, and found two causes of the rest.

1. **A cut at every epoch.** An increment was due once its input was worth two images. An increment of one epoch has 179
   bytes for a change, since it saves the open journal too, so the next seemed worth it sooner still.
2. **Twice as many images as changes.** History is over half of an increment, and it stays for hundreds of epochs. So
   the state triples after a load. Only images showed that, and so the rule for a growing state held the chain to its
   lowest target. Meanwhile all that the state had gained was taken for excess, which no image could free.

At five times the usual rate on real machines, the same excess made half of each save images. On disks of 8 GiB it then
passed an eighth of the spare room, and the chain was replaced by a full save, for which input waited 15 to 33 s.

Each save there ended with one or two members that had lost a quarter to three quarters of their cores. Such a member
packed one chunk at a time, on a thread that got 0.1 to 0.2 of a core. It had about three blobs on their way to
delegates, since a budget that goes by the speed so far cannot grow where a round trip takes as long as the queue may
be.

## What we changed

- **Input alone makes no increment due before six epochs or 6 s.** The rule for work stands: one is due once the unsaved
  epochs have taken 0.25 s after their closes. So this adds at most that much to a replay, which is a sixtieth of the
  limit on unsaved work, and nothing where saves follow each other without a break. The limit itself is untouched.
  Changes of a quarter of the state do not wait: a tiny job's six epochs came to more than its state, and then only full
  saves were made, and seldom.
- **New entries of a history count as images' bytes,** as far as they make their map larger than it has been. The
  ledger's figure for the state then follows at once, and so do the disks' forecasts.
- **An increment's images begin a chunk of their own,** unless its changes are under 64 KiB. The leader can then see how
  much of the figure's growth the images showed, and only that counts for the rule for a growing state. It costs a
  worker at most one more chunk for each increment.
- **In haste a chain may take half of the spare room** before it is replaced by a full save.
- **A member packs one to four workers at once,** by its haste, and four if it is pressed and most workers are saved.
- **Three blobs may be with delegates besides the budget,** where they had been its floor.

## What each gains

These are single runs of `scripts/scorecard.py --shapes ordinary --no-counts`, in `quick` builds on four cores of a very
busy machine. Every answer was right. The first table is of seed 769681 at `--scale 0.04`.

| Bytes sent for a change | |
|---|--:|
| Before | 484 |
| With [coded numbers](coded-numbers.md), which take a sixth off every save, and six epochs between cuts | 396 |
| With history counted as state, and images apart | 258 |

The images still rose in that last run, and we had not foreseen why. **A map's first segments are half as large again as
its mean,** so the first images after a load looked like growth. The load's full save now counts as a turn without any.
The second table has that too, and is at `--scale 0.015 --cores 1`, where the machine could keep up.

| Seed | Before | Without that last change | After |
|---|--:|--:|--:|
| 769681, the worst of release 0.6 | 400 | 229 | **174** |
| 541013, among the worst of seven fresh ones by its changes | 418 | | **182** |
| 405230, fresh | 276 | | 115 |
| 383561, fresh | 264 | | 100 |
| 769681 at scale 0.006, for 400 epochs | 600 | | **235** |

**So the aim of 200 is met over the scorecard's 36 epochs, and missed over 400,** in which the chain reaches its target
and needs its images. We did not run the scorecard at its full size. The nodes' CPU for a change was 3 to 23% lower, but
the later builds had other changes too.

With fewer images a chain grows further. After 36 epochs it was 335 MB against 451, and four nodes that were all killed
took 4.6 and 5.3 s to announce again, against 4.1 and 6.1. **From about epoch 150 of the long run it was 10 to 19%
longer than before,** though within its target.

A run on 128 real machines had all but the last change, with two replicas of 48. It saved 108 bytes for a change, sealed
each increment 2 to 3 s after its epoch at the usual rate, and made no full save under load. At five times the rate one
save still took 19 s, because the saving replica was moved six epochs into the peak. The job fell behind there too, so
that run does not show that saving keeps up with such a peak. The several workers at once, and the delegates' blobs,
were not timed alone.

## What failed

- **No rule for a growing state on ample disks.** It gave 195 bytes at once. But the ledger's figure then fell far
  behind, and three stories failed, in which a bare majority counted on room that it lacked. Bearing only twice the
  growth did not mend them.
- **Judging the state by its latest few images.** It is [a patch](../experiments/growth-by-the-latest-images.patch). A
  node that restarts loses that sample, a map's segments differ twofold, and four stories failed. In three, costly rows
  were taken unpriced.
- **Counting the history as state, with the rule as it was.** The figure was right, but its growth still set off the
  rule, and the scorecard stayed at 395.
- **No cut before six epochs whatever they took.** On 128 machines each unsaved epoch adds 0.3 s
  to a recovery, and a story of replays failed.

## What stands in the way

- **A slow member of the replica that saves.** Only it can pack its workers, and while much is unsaved its replica is
  not moved. If it packs less than the job changes, input must wait. To pace input in place of stopping it would make no
  epoch less late, so we left that rule alone.
- **A history that is full.** It then expires as fast as it grows, and each turn of the segments writes it again, though
  it never changes. To spare that, a chunk would have to be freed when its entries expire, and not only by images.
- **The chain's target.** A state that a bare majority cannot fetch in 10 s gets twice as many images as changes. At
  scale 1 a full history makes it so, and a history beyond the promised epochs is restored like the rest.
