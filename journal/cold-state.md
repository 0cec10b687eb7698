# Cold state on the local disk

**The real machine.** Texts of ids, alerts and the stages' history leave memory for a file that is only a cache of the
checkpoint.

## The problem

An earlier study sampled a node that ran a fraud team's job for an hour, with links that lasted 340 s. Of 2,977 live
bytes a link, 1,915 were history and alerts, and 750 were texts of ids. Nearly all of that is written once and never
read.

## The options

| Option | For | Against |
|---|---|---|
| An embedded store, such as RocksDB or redb | Well kept | Its own log, cache and compaction, for data that the checkpoint already protects. Cuts and rollbacks would have to follow it, and the simulators could not run it. |
| Pieces as blobs of the ledger, to which checkpoints refer | Saved once, and restored lazily | The manifest, trimming, backups, salvage and resizing must all learn of them. A read after a failure goes over the network. |
| **A value that encodes as if it were in memory** | No change to checkpoints, undo logs, backups or their formats | Images save it again, and a recovery fetches all of it |

These were argued, and only the last was built. `Cold<T>` is a shared, immutable piece of bytes. A node keeps the newest
32 MiB of pieces in memory, and one thread writes the older ones to a file with no name. So no worker waits for a write,
a full disk only leaves pieces in memory, and nothing needs cleaning up after a crash. A piece with a wrong checksum
stops the node, which is always safe. To fail only the read would have let a save go on with a hole in it.

Since a recovery fetches them, alerts and their texts may take at most 30% of the memory in a checkpoint. That is about
what the memory itself held them to before. **So alerts cannot yet be kept for months.** That needs the second option,
which can be built behind the same type.

## Texts

An id took about 90 bytes: an entry of 32, its index, and the text on the heap. It now takes an entry of 24, and its
text is in a page of 4 KiB. A row is matched by its code and a 64-bit hash, so it never reads a page. The study's
prototype took that hash from the same SHA-256 as the code, but 2^62 tries would then find two ids that pass for one.
Ours is keyed by the cluster's secret.

Most pages empty at once, since their ids came together and lapse together. One that is under half full at two sweeps in
a row is copied. At the first sweep it is usually just being emptied.

A released id still takes its 24 bytes for all of `keep`. At the target's rates an hour releases about a quarter as many
ids as are in use, so we did not build the sorted runs and filters that would move those out too.

## Alerts

Bases of remains were kept for every ring, once 8 MiB were whole. A base costs more in memory than a small ring's whole
remains cost on the disk, so only rings of 128 or more have one now. An epoch never reads the disk for a base: it makes
a new one.

A reader may have a list of `left` sent once in a page. It asks in `Accept` and not in the query, since earlier releases
refuse a parameter that they do not know, and a client must work during a rolling upgrade.

## What it gains

One node with two workers ran `bench --shape team`, and gave freed memory back within 0.1 s. "An hour" is an hour's
rows, in 600 epochs at `--rate 6`. Each cell is one run on a very busy machine. Digests were equal, and the bench's
checks passed.

| Resident bytes a link | Before | After | After, with no `keep_bytes` |
|---|--:|--:|--:|
| 600,000 links, just loaded | 738 | 675 | 667 |
| The same, after an hour | 1,002 | 819 | 651 |
| 1.8M links, just loaded | 507 | 402 | 413 |
| The same, after an hour in which the node fell behind | 970 | 815 | 707 |
| 240,000 links that last 330 epochs, after 3,600, far behind | 8,215 | 6,892 | |

So each further link that is loaded takes about 265 bytes, against 390. The first four rows also have the lean
checkpoints and the work ahead of the close, and their CPU was within 4%. The last has only cold texts and alerts, and
took 12% more CPU.

**That is far from the aim of 150.** We had taken the study's 1,915 bytes to be mostly alerts. In the last row, alerts
and texts came to only 270 MiB of 1,881. In the second, the history that stays in memory is 170 bytes a link. The rest
is the graph, its tables, and about 200 MiB that do not follow the links, which we did not break down.

## What is still in memory

The rings' own history: journals, logs of links and departures. It obeys `keep_bytes`, and gives way before input is
refused, so it costs no capacity. It is read under the blocks' lock, where a read from the disk would hold up the epoch.
