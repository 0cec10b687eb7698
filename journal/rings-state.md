# The rings job's state: memory and cache misses

**The rings job.** Pack the state, page the hubs, and fetch for many messages at once.

**Replaced:** the rings job now uses [segments](segments.md), and the code that this page describes and measures is at
commit `2154db2`.

Entries are packed end to end behind a table of positions, links take ten bytes at each end, and state is fetched for 32
messages at a time.

The target is 64 GiB for 400M accounts and 1B links. The simulation that we started from took 113 to 269 bytes a link.

Figures are from `cargo run --release --example measure`, with every digest checked. Except where we say otherwise the
machine was busy with other work, so CPU times are high and good only for comparing runs made side by side.

## Layout

- **One end of a link keeps its sum,** in one byte. The rare sum that does not fit keeps the rest in a table of its own.
- **A list of over 64 links is cut into pages,** each under its own key. A checkpoint copies a value whole when it
  changes, and a hub would otherwise be one value of 50 MB.
- **Members of large rings are in the same kind of list.** We thought of keeping only each worker's few smallest, and
  scanning when they ran out. With ids in order of age, the oldest accounts leaving would have forced a scan in every
  epoch.
- **History is a log of old values,** scanned by look-ups, so it costs the job one append for each move.

## What we tried

At scale 0.02, side by side on 4 threads each:

| | `payments` MiB | µs a change | `identity` MiB | µs a change |
|---|--:|--:|--:|--:|
| Entries in the hash table itself, one message at a time (`a3156d8`) | 1,666 | 4.8 | 1,538 | 4.4 |
| Entries packed, and the cache warmed for 32 messages (`f6ba309`) | 1,435 | 3.3 | 1,292 | 4.6 |

Warming is ordinary look-ups in tight loops, with no unsafe code. It did nothing for `identity`, where the time goes on
solving small rings and on the allocator, and packing adds a cache miss.

Four more ideas gave little or nothing.

| Idea | Before | After |
|---|--:|--:|
| Keep two links in place, and call the allocator only when a size class changes (`payments` 0.03) | 2,486 MiB, 3.0 µs | 2,454 MiB, 2.8 µs |
| Fetch in stages, one cache miss at a time for all 32 (`86d4293`; 0.04, `payments` and `identity`) | 3.7 and 3.5 µs | 3.3 and 3.6 µs |
| Entries in blocks of one size, to leave the allocator no holes (`e06a1ef`; 0.05, with 4 and 24 workers) | 3,055 and 3,410 MiB | 3,352 and 3,362 MiB |
| No transparent huge pages (`payments` 0.03) | 2,454 MiB, 2.8 µs | 2,279 MiB, 3.9 µs |

We kept the first two, and dropped the others.

## Where the memory goes

With a counting allocator, `payments` at scale 0.05 had 2,710 MiB allocated and 3,118 MiB resident. Accounts were 1,240
MiB of that, lists of links and members 1,230, and the feed of epoch 0, which goes after 320 epochs, 150.

At scale 1, in a whole node with its ledger and checkpoints, `identity` peaked at 58.4 GiB and `payments` at 75.7.
By the figures above about 53 GiB of that was the job's own data, and some 8 the allocator's. The rest was two queues.

- **Loading.** A step took in 256 KiB of mail, but handled only 8,192 messages. The others waited, decoded, in a queue
  of the job's own, where the engine's backpressure could not see them. A step now handles more than arrives. At scale
  0.05 the peak fell from 3,966 to 2,944 MiB, and at scale 1 from 80.1 to 53.3 GiB. **We first blamed the allocator, and
  the lists that loading keeps,** and shortening those lists did not lower the peak at scale 1.
- **Saving.** Entries that change during a checkpoint are [set aside](saving-state.md#what-was-set-aside-piled-up) until
  they are saved.

An account also went from 64 bytes to 48, by remembering only 16 bits of its parent's id, and handles, ranks and lengths
are now varints. At scale 1 a checkpoint of `payments` is 30.9 GB, down from about 41; it is now also compressed, and we
did not measure the two apart.

**`payments` still misses on one machine: 53.3 GiB after loading, and 68.3 at most.** A node takes one chunk at a time,
on one thread, so a checkpoint of all that lasts over 90 s, and meanwhile nearly every page of links changes and is set
aside. Taking several chunks at once is the next thing to try. `identity` peaks at 49.5 GiB.

## Giving memory back

mimalloc returns whatever has been free for a second, which describes an epoch's buffers. Scale 1, 70 epochs, seed 211,
on an idle machine of 32 cores; one run each.

| `identity` | Page faults an epoch | p50 / worst, ms | Load, s | Peak, GiB |
|---|--:|--:|--:|--:|
| After a second | 27,000 | 139 / 403 | 132 | 48.9 |
| Never | 25 | 94 / 526 | 89 | 49.8 |
| **When the process has grown by a sixteenth,** from a thread of its own | 300 to 6,000 | 126 / 368 | 144 | 47.8 |

The machine was virtual, and waited for its host's cores for 52, 2 and 218 core-seconds in these runs, so the times say
less than the faults do. The last run also had half the facts in its large pieces. "Never" is the quickest to load, but
it keeps every peak for good: `payments` at scale 0.05 ended at 3,702 MiB, against 2,732. `MIMALLOC_PURGE_DELAY=-1`
chooses it, for a node with memory to spare. [A later entry](node-memory.md) changes the rule, for clusters of small
nodes.
