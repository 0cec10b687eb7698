# Changes are applied while compaction runs

**The rings job.** An epoch's changes no longer wait for its moves, and moves cost less. They are no fewer, because no
rule that we tried made fewer moves pay.

## The problem

No change was applied until phase 0 had ended on every worker. On 16 real machines that had fallen behind, compaction
took over 600 ms, applying 300 to 400 and solving 300 to 500, one after another. A third of the CPU stood idle.

We also aimed at 6 µs of CPU for a change on `ordinary` graphs. **That aim is missed by far.** This is a profile of the
job alone on seed 2 at scale 0.02, with undo and redo logs, on one thread of a very busy machine.

| Stage | µs a change | Bytes between workers |
|---|--:|--:|
| Merging: 0.5 requests, 0.38 segments and 2.0 vertices for each change | 4.3 | 105 |
| Repacking | 1.6 | 12 |
| Applying, of which searches take 0.9 | 4.4 | 26, after the owner |
| Probing | 2.2 | 71 |
| Solving and settling | 1.9 | 3 |
| Exchange, and the rest | 1.8 | |
| **In all** | **16.2** | **217** |

No function has over 6% of it.

## Moving less does not pay

A segment of weight `w` asks to merge with some chance in each epoch. These are single runs of 60 epochs at scale 0.01.
Cells are for seeds 2 and 3.

| Chance | Open segments for a change | Bytes: compaction | Probes and solving | µs a change |
|---|--:|--:|--:|--:|
| **64 / w, as before** | 0.54, 0.42 | 117, 106 | 73, 69 | 15.7, 13.2 |
| 16 / w | 0.68, 0.54 | 108, 97 | 101, 61 | 14.5, 12.8 |
| 8 / (w + 8) | 1.15, 0.98 | 94, 82 | 163, 76 | 17.4, 12.5 |
| 3 / (w + 6) | 2.25, 1.77 | 74, 62 | 305, 147 | 20.0, 13.7 |

We had guessed that most moves were of pieces that soon split off again. But most links outlive any delay that we can
afford, so their segments move anyway. Meanwhile an open segment costs about 2 µs in every epoch, some of it after the
close. Lazy compaction needs [a top level that lasts](fresh-rings.md) first.

## The options for the overlap

| Option | Verdict |
|---|---|
| Skip compaction in a late epoch | An earlier study found that merging less often doubles the edges that go to worker 0. Not built. |
| A block forwards the ends of a vertex that has left | It needs a table of all that has left, and a forwarded end can overtake its vertex. Not built. |
| **An end that misses its vertex waits for phase 0 to end** | Built. Few ends do, and it needs no table. |
| Probes too go ahead of the moves | A segment would have to take along the probes that wait for it. It would save a late epoch one barrier. Not built. |

A worker takes changes once it has looked at its own blocks, and whenever it has no message of compaction to handle.
These rules keep that right.

- **A merge is decided on arrival.** A segment stays apart unless both were in one ring, and a link between them is live
  at both ends. So a request needs only a byte of its ring's name, and a grant names a slot and not a segment.
- **A segment that has since closed, or needs a pass, does not leave.**
- **New accounts do not move in phase 0,** because their owners may yet stage them. Only its first round sweeps.
- **An end tries the same block again before it goes back to the owner.** So the directory may name a block before the
  vertex is there. The sender tells the owners, and a merge takes four hops in place of five.
- **The stage before solving still waits for phase 0,** because its survey reads the last epoch's records until then.
  So sightings do not gain from the overlap.

## What each change gained

Counts are from single runs at scale 0.01, on seeds 2 and 3. Times on that machine varied by a fifth.

| Change | Before | After |
|---|--:|--:|
| Shorter requests, grants and news of moves: compaction's bytes a change, on seed 2 | 121 | 92 |
| An empty block is repacked at a half, not a quarter: weight so repacked for a change | 2.9, 4.2 | 1.0, 1.4 |
| The same: peak memory, MB | 1,066, 1,070 | 1,052, 1,034 |
| A heavy block sheds small rings: weight repacked as too heavy for a change | 1.8, 4.3 | 0, 0 |
| The same: bytes a change in increments | 289, 296 | 255, 257 |
| The same: µs a change to save them | 0.43, 0.49 | 0.21, 0.29 |

Seven tenths of the weight that merges goes into segments of over 4,096. Those pieces stay in that block when their
links go. So a few blocks keep growing and the others drain, and both kinds were repacked. That is dear beyond its own
CPU, since a repacked block is saved whole, with an image for undoing too. Shed rings go in small bundles, which refill
the drained blocks.

Three smaller changes were within the noise, alone and together. Settling fetches ahead, a merge that makes a ring whole
leaves nothing to solve, and a journal keeps no table of slots until it is long for its block.

`cargo xtask sim lockstep` on seed 2 at scale 0.03 foretold 1,753 ms for an epoch once behind, and now 1,351. It charges
a late epoch for three phases still, and overstates a repacking at so small a scale. Its counts after a timely close are
unchanged.

**All together, on four fresh seeds.** The job ran alone for 75 timely epochs at scale 0.01, of which the last 50 count.
It kept undo logs, and saved an increment every four epochs. The old and the new build shared a core, in one run each.
Every digest was right. Costs are for a change.

| Seed | Job, µs | Saving, µs | Compaction, bytes | Increments, bytes | Peak, MB |
|---|--:|--:|--:|--:|--:|
| 76228 | 12.4 → 11.7 | 0.28 → 0.15 | 83 → 61 | 189 → 155 | 788 → 740 |
| 98311 | 13.0 → 11.6 | 0.35 → 0.21 | 109 → 83 | 270 → 215 | 952 → 908 |
| 29774 | 13.7 → 12.1 | 0.49 → 0.21 | 113 → 87 | 310 → 204 | 894 → 816 |
| 29772 | 13.5 → 12.5 | 0.28 → 0.14 | 98 → 71 | 221 → 164 | 848 → 786 |

**The other shapes.** We ran 38 at scale 0.002 for 18 epochs, each sent before the last was complete, with the old and
the new build sharing a core. Every digest was right. The median took 0.92 times the CPU. `grid-cut` took 1.27,
`one-pair` 1.38 and `star` 1.18, but at most 1.03, 1.12 and 1.06 in four more runs. In other runs `cliques` took 1.02 to
1.27, and `late-rungs` 0.4 to 2.0, by whether its load left blocks to repack.

## What failed, and what is left

- **The overlap has not been timed on real nodes.** The foretold time above is the only measure of it.
- **Fetching a search's next vertices side by side** left its share of the profile as it was.
- **The guard's seed 3 began to spread a hub in most epochs,** though only random draws had changed. At its scale a
  deputy may pass about 30 ends of a slice, so one of 64 slices exceeded that by chance. A slice may now have three
  standard deviations more. At full size that adds at most 7%.
- **A test that took ten hops for a search depended on the random draws.** It failed for 10 of 60 seeds before, and 12
  after. It is gone, since another watches for the search itself.
- **A new account inside its neighbour's segment was not built.** All of a segment's accounts must have one origin,
  which the digest, the feed and the stages rely on. In its neighbour's block but a segment of its own, it would still
  be probed and solved, and its first end would take two more hops.
- **One log for undo and redo was not built.** Writing both takes about 0.6 µs.
- **A busy hub's owner gets all the requests to merge with it,** and its homes get the segments. In a late epoch the
  busiest rank received five times the mean in the first of those hops, and twice in the other.
