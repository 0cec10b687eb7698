# Keeping flags by ring

**The rings job.** Each holder caches its flagged accounts under their rings, so an epoch reads only the flags that it
touches.

## The problem

In every epoch, owners told holders of every flagged account. With 2M flags an empty epoch took
[1 s of CPU](bugs/flags-slow-every-epoch.md). An alert needs the flagged members of a ring that has changed, and nothing
said which those were.

## The options

| Option | Verdict |
|---|---|
| A ring's keeper lists its flags | Argued only. A flagged giant changes in every epoch, and all its flags would pass one worker. |
| A bit for each slot, read while walking each part | Argued only. It walks every ring that grows, flagged or not, and a giant still needs a count. |
| A saved table on each home | Argued only. It is a new format, and adds to every checkpoint, to save one pass after a restore. |
| **A cache on each home, by ring** | Built. |

The [cache](../crates/fraud/src/watch/flagged.rs) follows three things.

- **Rings that change.** Their flags are [dealt](../crates/fraud/src/watch/part_flags.rs) to their parts. Under 256
  are looked up one by one, since the alert lists them all. With more, the holder reads the accounts that have parted
  from most of the ring, if those are fewer, and passes the other flags on as one set. So renaming a giant reads none.
- **Accounts that leave.** The journal has their slots and their old rings.
- **Accounts that come.** The directory logs those that get a home, and their owner tells the new home of any flag. The
  log is never longer than the owner has flags. If it would be, the owner tells of all its flags, which is then the
  cheaper way. It does that after a restore too, since a new log knows nothing.

## The gain

One node of 8 workers has 2M flagged accounts. Cells are its CPU in ms, from one run of each `quick` build on a busy
machine. An epoch's figure is the median of 11, once the flags have been saved.

| | Before | After |
|---|--:|--:|
| An empty epoch, with each flag in a pair | 1,025 | 7 to 8, as with no flags |
| An epoch that adds one link to a giant with all the flags | 810 | 18, against 12 with no flags |
| Setting the flags in eight epochs: pairs; the giant | 14,900; 6,600 | 10,800; 2,800 |
| The node's peak memory in MiB: pairs; the giant | 1,129; 831 | 1,131; 563 |

`team` has few flags, and gains nothing.

## The cost

The cache takes 30 to 60 bytes for a ring with one flag, which is about what each epoch used to allocate. The forecast
now counts up to 64 of a flagged ring's accounts as watched, and one more for each further flag. It used to count 64 if
the ring had changed, and 64 for each flag if it had not. We first kept the greater of those for every epoch, and that
[refused sightings too soon](bugs/a-flagged-giant-took-fewer-sightings.md).
