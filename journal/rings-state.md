# The rings job's state: memory and cache misses

Entries are packed end to end behind a table of positions, links take ten bytes at each end, and state is fetched for 32 messages at a time.

The target is 64 GiB for 400M accounts and 1B links. The simulation that we started from took 113 to 269 bytes a link.

Figures are from `cargo run --release --example measure`, with every digest checked. Except where we say otherwise the machine was busy
with other work, so CPU times are high and good only for comparing runs made side by side.

## Layout

- **One end of a link keeps its sum,** in one byte. The rare sum that does not fit keeps the rest in a table of its own.
- **A list of over 64 links is cut into pages,** each under its own key. A checkpoint copies a value whole when it changes, and a hub
  would otherwise be one value of 50 MB.
- **Members of large rings are in the same kind of list.** We thought of keeping only each worker's few smallest, and scanning when
  they ran out. With ids in order of age, the oldest accounts leaving would have forced a scan in every epoch.
- **History is a log of old values,** scanned by look-ups, so it costs the job one append for each move.

## What we tried

At scale 0.02, side by side on 4 threads each:

| | `payments` MiB | µs a change | `identity` MiB | µs a change |
|---|--:|--:|--:|--:|
| Entries in the hash table itself, one message at a time (`a3156d8`) | 1,666 | 4.8 | 1,538 | 4.4 |
| Entries packed, and the cache warmed for 32 messages (`f6ba309`) | 1,435 | 3.3 | 1,292 | 4.6 |

Warming is ordinary look-ups in tight loops, with no unsafe code. It did nothing for `identity`, where the time goes on solving small
rings and on the allocator, and packing adds a cache miss.

Four more ideas gave little or nothing.

| Idea | Before | After |
|---|--:|--:|
| Keep two links in place, and call the allocator only when a size class changes (`payments` 0.03) | 2,486 MiB, 3.0 µs | 2,454 MiB, 2.8 µs |
| Fetch in stages, one cache miss at a time for all 32 (`86d4293`; 0.04, `payments` and `identity`) | 3.7 and 3.5 µs | 3.3 and 3.6 µs |
| Entries in blocks of one size, to leave the allocator no holes (`e06a1ef`; 0.05, with 4 and 24 workers) | 3,055 and 3,410 MiB | 3,352 and 3,362 MiB |
| No transparent huge pages (`payments` 0.03) | 2,454 MiB, 2.8 µs | 2,279 MiB, 3.9 µs |

We kept the first two, and dropped the others.

## Where the memory goes

With a counting allocator, `payments` at scale 0.05 had 2,710 MiB allocated and 3,118 MiB resident. Accounts were 1,240 MiB of that,
lists of links and members 1,230, and the feed of epoch 0, which goes after 320 epochs, 150.

At scale 1, in a whole node with its ledger and checkpoints, `identity` peaked at 58.4 GiB and **`payments` at 75.7, which misses the target.**
By the figures above about 53 GiB of that is the job's own data, and some 8 the allocator's. We have not traced the rest.
Next we would drop the parent from each account, 3 GB, since the noted ranks almost make it redundant.
