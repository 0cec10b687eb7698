# What a shard does as an epoch opens

**The rings job.** Seal the last journal in short steps whose cache misses overlap, and do a third of that while waiting
for verdicts. It holds up a cluster that is behind for under half as long, but rows still wait for it.

## The problem

[On 128 machines](where-the-time-goes.md), single steps held a shard for 100 to 235 ms as an epoch opened. A cluster
that is on time does that work while nobody waits. One that is behind does it before any row is applied.

We timed each step by its thread's clock, with `examples/measure.rs` at scale 0.06 on 8 workers, seed 58611, and all
input at the close. A shard then has about 2.4M vertices and 17,000 changes an epoch, as at scale 1 on 124 workers. The
machine was very busy, and equal runs differed by a fifth. The forests became quicker between the two columns too.

| A shard's CPU in an epoch, ms | Before | After | After, if behind |
|---|--:|--:|--:|
| Sealing, as the epoch opens | 27.4 | 18.6 | 11.9 |
| Its longest step | 54 | 10 | 4.5 |
| Sealing, while waiting for verdicts | 0 | 0 | 7.7 |
| Freeing, the sweep and new homes | 16.4 | 12.1 | 11.4 |
| Applying and repairing | 38.5 | 27.0 | 25.9 |

## What we changed

| Change | Why, and what it gained |
|---|---|
| The journal appends every write, and sifts out repeats 128 at a time | Testing one bit for each write missed the cache, and took 8.6% of the job's samples. It now takes under 2%. |
| Chains and walks go side by side, and sorts are by radix | With the next row, sealing fell from about 27 ms to 22. |
| Old nodes lie in a table that can be prefetched | Even a map of 300 KB missed the cache on most look-ups. With it, going side by side had gained nothing. |
| Sealing takes five steps | No CPU is saved, but the thread is free between them. |
| If the next epoch has closed, newcomers and their old rings are found in phase 7 | Only verdicts change then, and on real machines shards waited 60 to 95 ms for them. It takes 6.7 ms off the opening, for 1 ms more in all. |
| Waiting input starts for the owners while the epoch opens | A cluster that is behind saves a hop. Changes to hubs wait, since a hub may be freed meanwhile. A simulated recovery on 16 slow machines took 32.0 s with it, and 38.7 s without. |
| The survey of degrees reads most vertices by themselves | It took 2.5% of a core on real machines, in the epoch's first step. Not timed since. |
| A freed account's successor in the directory is prefetched | That miss had 1.7% of the samples. Not timed by itself. |

## What we left

- **The barrier after phase 1.** Without the sweep there would be nothing to wait for, but the middles would then get
  more work in each epoch, just when they are the limit.
- **Sealing lazily,** through the next epoch's journal. The feed lists whole trees, and a tree cannot be walked in the
  middle of a repair, so a read of the feed would have to wait for the job.
- **Hops after the close.** A row for a new far end takes four. To save one, its owner would have to choose a home
  without knowing the neighbour's, which makes ghosts.
- **Steps of 8 to 14 ms** that apply all the rows that are waiting, and some of 6 to 8 that take in new homes. Smaller
  ones would send the middles more reports.
- **The first survey after a load or a restore** reads the whole shard in one step.
- **The bytes.** A sealed journal still has about 79 for each change: two fifths are the feed, and half of the rest are
  account ids, which are random. To group the feed by ring and store slots as gaps would save about a fifth, by our
  count, and would cost more time here.
