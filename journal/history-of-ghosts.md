# How ghosts remember the past

**The rings job.** Each epoch notes what it overwrites, and reads take a copy of the present back through those notes.
Look-ups are as quick as with segments or quicker, but history costs twice the time and the bytes that we aimed at.

## The problem

[Ghosts](shipping-ghosts.md) hold only the present, in flat columns that a repair may have left half mended. Reads are
promised for 20 epochs and feeds for 300, and neither may hold up an epoch. The aim was under 0.4 µs and 40 saved bytes
a change.

## The design

1. **One kind of fact.** Trees, upper slots, upper trees, ports and aliases are all *nodes* that lead to another node or
   to a ring. So one table and one loop serve five levels. An open tree whose totals change leads where it did, and
   leaves no entry.
2. **The open journal tests a bit and appends.** The next epoch seals it: entries that end as they began are dropped,
   and the rest are sorted and packed into columns of as few bits as each needs. That form is both read and saved.
3. **Sealed journals are shared and never change,** so a read holds the shard's lock only to copy a page of the present.
4. **Links are logged by slot, unsorted.** A slot has no links when it changes hands, so subtraction is right across any
   reuse. The log keeps its order, so a read can copy the present in several steps and undo for each just what it saw.
5. **A load leaves little.** The slots that an epoch adds are not noted, and if they are over a quarter of all, their
   rows of the feed are made when they are read. Such a feed keeps the later journals for 300 epochs. Once look-ups no
   longer need one, it is pruned to each slot's and node's first entry since that feed, so together they never outgrow
   the shard. A late load of a chain of 20,000 accounts leaves under 6 bytes an account.
6. **A reader changes no saved state.** If a feed is read before the next epoch has begun, it is kept beside the journal
   as a cache. A change from a reader's thread could fall on both sides of a cut.
7. **The list of hubs takes three passes.** The first gives a degree that the last of the list must have, and a
   histogram of ghosts' degrees. The second names the accounts that could reach it, and the third adds up only theirs.

## What it costs

These are `ordinary` graphs at scale 0.016 on 8 workers, so a worker is as large as one of 512 at scale 1. Epochs 60 to
100 count. The machine had twice as many busy threads as cores. Times are the thread's CPU, and may be a half too high.

| For each change | Seed 203 | Seed 40710 |
|---|--:|--:|
| Slots noted, and really changed | 4.4, 3.9 | 5.8, 5.4 |
| Entries for links, with moves | 2.1 | 2.1 |
| Rows of feed | 2.3 | 5.8 |
| Comparing and packing, µs | 0.39 | 0.47 |
| Making the feed, µs | 0.42 | 0.62 |
| Bytes: slots, links, nodes, departures | 29, 11, 8, 6 | 31, 11, 7, 2 |
| Bytes of feed | 25 | 28 |

**That is 0.8 to 1.1 µs and 79 bytes, and a miss.** Noting comes on top, and was 2.4% of the workers' profile. A
checkpoint also saves its own epoch's journal unsealed, and the next saves it again. Sealing is one step, as an epoch
opens. That is 3 to 5 ms for a worker of this size. With 40 workers on real machines it was 75 to 105 ms, which is on
the path when the job is behind. Two fifths of it could be done while the shard waits for its verdicts. On 16 real
machines, a build from before the changes below spent 15% of the workers' CPU here.

| Change | Result, in µs a change on seeds 203 and 40710 |
|---|---|
| Sort words and not entries, prefetch trees, and walk all moving trees side by side | Sealing fell from 1.9 and 2.9 to 1.6 and 2.3 of wall time, though the machine became busier. Epoch 0's took a third as long. |
| Remember the rings of the last 256 trees | The feed fell from 0.62 and 1.02 to 0.42 and 0.62, on a less busy machine. |
| Follow 128 chains side by side, with each step prefetched | **Lost.** The feed rose from 0.46 and 0.74 to 0.63 and 0.90. With four million slots a worker it was 0.50 against 0.36. Most chains are warm, so the bookkeeping is all cost. |
| Let each change add four accounts to the allowance for listing | Seed 40710 had left trees unlisted, which keeps the journals of slots for 300 epochs. It now leaves none, for 5 more bytes. |

Two options were argued and not built. A feed that is made only when read needs 43 bytes a change for 300 epochs in
place of 25, and costs a reader that follows it a scan of every slot in each epoch. Sorted logs of links would need each
entry twice.

## Reads

`examples/reads.rs` asks the workers one after another, so a time is the sum of their work and has no network in it.
This is a fresh seed, 77031, at the same scale. Each cell is the worse of two runs, which ran beside the other design's.

| Read, in ms | Segments, latest epoch | Ghosts | Segments, 20 epochs back | Ghosts |
|---|--:|--:|--:|--:|
| An account's ring | 0.08 | 0.03 | 1.5 | 0.2 |
| The rings of 2,000 | 3.5 | 1.8 | 65 | 12 |
| Members of a ring under 16 | 0.6 | 0.06 | 2.6 | 2.4 |
| Members of a ring under 4,096 | 1.0 | 0.5 | 3.8 | **16** |
| A page of the giant's members | 49 | 49 | 103 | 83 |
| An account's links | 0.10 | 0.03 | 1.3 | 1.2 |
| A page of the first hub's links | 9 | **22** | 73 | 55 |
| A path | 13 | 13 | 514 | 149 |
| The 100 largest rings | 57 | 61 | 109 | **160** |
| The 100 hubs | 291 | 175 | 1,600 | 885 |
| The feed | 1.2 | 1.0 | 1.0 | 0.9 |
| The census | 15 | **53** | 12 | **613** |
| The export of rings | 60 | **239** | 108 | **297** |
| The export of links | 342 | **517** | 1,500 | 747 |

- **The worst gap was the export of rings,** at 567 ms against 70 on seed 203. Each level of each chain cost a binary
  search. Sorting once for each level, and going on only with the distinct nodes, made it 270.
- **The census is now exact** as of its epoch. It must be, since moved links are on no worker as an epoch opens. It is
  only ever asked of the latest epoch.
- **An account with a ghost is read on every worker.** That is cheap in work, but on a real cluster its links wait for
  the slowest machine. We have not measured that.
- **An old epoch's links cost a pass over the later logs** for each level of a search.
- **The list of hubs falls back** on adding up every split account if over two million could be listed, as in a large
  graph with even degrees. We have not timed that.

### Winning them back

The load and seed are the same, with 8 workers on a busy machine. Each cell is the worse of two runs beside the other.

| Read, in ms | Latest epoch, before | After | 20 epochs back, before | After |
|---|--:|--:|--:|--:|
| Members of a ring under 4,096 | 0.5 | 0.7 | 29 | **3.3** |
| Links of a small ring | 0.2 | 0.2 | 10 | **1.9** |
| An account's links | 0.04 | 0.05 | 1.8 | **0.6** |
| The census | 67 | **36** | 812 | **75** |
| The export of rings | 269 | 223 | 537 | 445 |
| The export of links | 593 | 618 | 1,400 | 1,600 |

- **Each journal has the number of live links,** so the census reads only trees. It is still two to six times as slow as
  with segments, whose journals had the largest ring.
- **The first read of a log of links sorts an index of it.** We first counted that as history, and a test showed that a
  late load then pushed older epochs out. Now only the last 32 logs have one, if they are short.
- **A chain that no later journal names is followed in the present,** with no sort.
- **The exports are still slow.** An account's ring is a cache miss away, in its tree, where a segment had it at hand.
  A cache of recent trees gained nothing that we could measure, and nor did a radix sort of the far ends.

### A stall beside readers, and the members of a large ring

In `scripts/readers-bench.sh payments 0.05 10 20000` one epoch took 600 to 730 ms, and look-ups had a p99 of 305 to 518.
We suspected an export, but no reader was at fault. Epoch 27 renames the giant, which has flags by then. The list of its
smallest accounts is cached by name, so that epoch and the next walked all its trees under the shard's lock. So did the
epoch that first flagged it.

Now a part with one in 16 of a worker's slots gets its list from a scan in order, which finds the ring only of ids that
are small enough. Tests compare each such list with the walk. On 8 workers, with 2,000 look-ups a second, finding those
accounts fell from 12.0 s of CPU in the run to 0.1, and the epoch that brings the flags from 1,625 ms to 251. The
machine had up to seven times as many busy threads as cores, so we have no figure for the look-ups. A giant's part that
is smaller than that is still walked, and the scan is still one step.

**The members of a large ring remain a miss.** 338,000 in pages of 10,000 take 4.4 s, against 0.9 with segments. Each
page copies every slot of every worker once, where segments skipped the blocks that had no part of the ring.
[A patch](../experiments/members-in-parts.patch) filters with no branch, and narrows the ids after each 16,384 slots.
It cut the CPU from 4.2 s to 2.7 on an idle cluster, for a ring that was loaded first, which is its best case. It also
makes up to four times as many passes over the open journal, and we did not time that under load. So it is left out.
The cure is for one scan to serve many pages.

## Wrong guesses

- We counted two or three slots a change. Moves and ghosts make it four to six.
- We took the feed for a small part. It has more rows than the epoch has changes, with segments too, and is half the
  cost.
- We listed a load's feed, as segments did. It is sealed in the next epoch, so the first increment after a load was
  nearly a second full save: 12 GB after 12.6 on 24 real machines.
- We first counted a giant's stayers by a pass over every port, after the close. The stage after solving now carries
  those counts from epoch to epoch.

## How we know that it is right

The trial checks every read against the oracle, for old epochs, in the middle of later ones, and after restores and
rollbacks. It has one thread, so no epoch begins in the middle of a read. `racing.rs` has readers on threads of their
own. With rule 4's order ignored, it failed within a second.
