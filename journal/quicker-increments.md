# Why increments took 12 to 17 epochs

**Durability and recovery.** An increment must outrun the changes on its slowest member, within the idle part of each
epoch.

## The arithmetic

At scale 1 the job changes 385 MB an epoch. Images come on top: twice that for a chain of 1.5 times the state, and 3.3
times for a chain of 1.3. If saving uses a share `u` of what the slowest member can send, an increment lasts its fixed
overhead divided by `1 - u`. So it is either short or very long.

| Chain, as a multiple of the state | Saved, GB an epoch | Sent by each of 64 members, MB an epoch |
|--:|--:|--:|
| 2 | 0.77 | 27 |
| 1.5 | 1.15 | 41 |
| 1.3 | 1.67 | 60 |

The idle part of an epoch is about 0.4 s. We therefore kept 1.5 as the aim, and gave up 1.3.

## Three limits

1. **The pace** was 24 MiB a second for each member, against a need of 18.
2. **The transport** sent fragments in pieces of 4 KiB, and reached about 40 MB a second.
3. **One machine** that lost much time to other tenants could send only 22 MB a second in all. Once it was overdue it
   saved through the closes. Its records then waited 120 to 180 ms behind its fragments, and its replica fell 10 s
   behind.

The pace is now four times as high, an increment never runs through a close, and a member that is late with its saves
becomes a [spare](spares.md).

## Trials

These are in virtual time on 128 machines, with `identity`, one seed each. The last column leaves out the two increments
that follow the load.

| Pace, as a multiple of a full save's | Median and worst latency, ms | Most epochs between seals | Later increments, epochs |
|--:|--:|--:|---|
| 1.5 | 141, 160 | 9 | 5, 3 |
| 3 | 150, 173 | 7 | 3, 3, 2, 2 |
| **6** | 141, 170 | 7 | 3, 3, 2, 2 |

- **A wrong guess:** that the budget collapsed because it counts a chunk's commit as time in flight. Ending a transfer
  when its fragments were stored changed nothing, so we left it.
- **`payments` is no guide in the simulator.** Its small graph changes about three times as much of its state as the
  real one, so the links were the limit at any pace. Three times as many images as changes made the worst epoch 273 ms,
  against 244.
- Real traces showed links stalling just after a close, and only when fragments were still arriving in the 200 ms before
  it. Nodes learn of a close 60 to 110 ms after producers ask for it, so a large cluster now stops saving up to 150 ms
  sooner. That was not timed alone.
- Changes were written from segment 0 up, state by state, so nearly every chunk lived for a whole rotation. They are now
  written in the order in which images will replace them. That can halve the chain's excess when increments are large,
  and gains nothing when a worker's changes fit in one chunk. It was not timed alone.
- **Not built:** one blob for the same segments of all a node's workers. It would shorten the chain by an eighth, but
  double what each survivor fetches when a single node is lost.

## On 128 real machines

One run of `payments` gave an increment every 6 epochs, **which misses the aim of 2 to 4.** The chain was 52 GB, since
increments that slow get the fewest images. Members sent bursts of 40 MB, which is their four chunks in flight, and some
holders then took 300 to 600 ms. A chunk needs 120 holders of 128, and about fifteen machines were short of processor
time. We infer that the slowest holders are now the limit.

**Not tried:** coding chunks so that an eighth of the holders may be slow. It costs a sixth more bytes, and the slow
holders must still be sent their fragments, or rebuild them.
