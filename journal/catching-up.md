# Catching up, and fewer images

**Durability and recovery.** Cut within a backlog, write only the images that a restore needs, and compress with zstd.

## The problem

A cluster that was behind refused input until a checkpoint was sealed. On 16 real machines, its delay jumped by 7 or 8 s
each time. We added `--backlog` to the latency simulator, in which producers are 20 epochs late and send as fast as they
are let. Its trace showed three causes.

1. **The cut was behind the whole backlog.** The workers computed it all, and then rested while it was saved.
2. **Images took the links when they were scarcest.** After a long increment, the next was taken to be as long. It got a
   third of all images, or became a full save, which once cost 37 s.
3. **The changes alone nearly fill the slowest machine's link.** `ordinary` has 200 to 400 bytes of them for a change.

## What we changed

- **A limit on the lookahead.** Workers must know of a cut before they close its epoch. While the saving generation is
  behind, its members close only two epochs past the last that is recorded. The ledger then knows, from its own state,
  an epoch that nobody has closed, and the usual commands plan their cut there.
- **A target for the chain.** It is what a bare majority could fetch in 10 s. A chain that is shorter gets fewer images.
  This replaces a fixed share of images, its factor for haste, and the rules for a young chain and for a state of which
  a third changes.
- **zstd at level 1** replaces LZ4.
- **A save behind a backlog is not paced** once three eighths of the limit on unsaved work are used.

## What each gains

Each figure is one run. The first table is of eight local nodes with `ordinary`, seed 3, at scale 0.01 for 120 epochs,
on four cores of a very busy machine. All but the first run fell behind for want of CPU, which itself takes images away.

| | Bytes sent for checkpoints, for a change |
|---|--:|
| Before [the lean chain](lean-chain.md) | 1,545 |
| With it | 1,037 |
| With a first form of the target, which ignored growth | 568 |
| The whole patch, with the rule for growth and with zstd | 696, and 864 on a fresh seed |

**That misses the aim of 250.** On the chunks of that graph, LZ4 leaves 67% of an increment and zstd 54%. Of a full save
they leave 66% and 48%. They take in 600 and 330 MB a second.

| | Before | With all but the lookahead | With all |
|---|--:|--:|--:|
| 50 s of work in a story, whose saves take 4 s | | 58.4 s | 52.0 s |
| A backlog of 20 epochs, seed 1: time to clear it | 29 s | 26 s | 23 s |
| The same: input waited | 14 s | 10 s | 8 s |

The backlog is `latency --machines 16 --replicas 1 --noisy --slowdown 2 --shape ordinary --weight 256 --epochs 8
--backlog 20`. **It misses the aim of 20 s, and seeds 2 and 3 never catch up,** before or after. Their changes take
about all that the slowest machine can send. Lifting the pace behind a backlog gained nothing there, since the burst
reaches the limit at once. It is meant for a backlog that grows slowly, which we have not timed.

## What failed

- **Other ways to agree on a closed epoch.** The leader could guess an epoch that is far enough ahead, but a late member
  would then give the cut up, and the next save would be full. A limit that always holds would tie slow disks to two
  epochs for each commit. We built neither.
- **Hurrying any save that fell behind a line to the limit.** Input waited 36 s against 38, and a story with a member
  that never saves had input refused.
- **Deleting the early wait for input.** It changed nothing in the simulator, where the limit is reached first. Seven
  stories of repeated faults failed without it, so it stays, and so do the estimates that it uses.
- **Scaling the expected changes by the input so far.** A cut at an epoch that has just opened has none, so it got no
  images.
- **Few images for a growing state.** Only images measure the state, and the room on the disks and the admission of
  costly rows go by that size. Six stories caught it. A state that grows by a quarter in one turn of the segments now
  keeps the old share. With a half, three still failed.
- **Saving more seldom** gains little, since redo logs add up. It matters only where the fewest images outweigh the
  changes.

## What held it back

It failed the guard on 128 slow machines. The median fell to 179 ms, but epoch 49 took 343, against a bound of 300. An
increment of 1.3 GB was being sent across its close. [The cause](saving-in-step.md#the-problem) was in the simulator,
whose budgets never bound. The patch passed the reproductions, the checker and
[an independent test](outside-check-of-working-ahead.md).

## What is left

Coding multiplies every byte by 2.3 or more, so 250 bytes for a change needs changes of under 80. Most of those of
`ordinary` come from moving accounts. A save also ends with its slowest member, which sends as much as any other.

The commands that plan a checkpoint are not merged into one. A rolling upgrade needs the old ones, and the pause is
still the only way to cut when no close comes.
