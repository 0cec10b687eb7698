# What an increment holds of the rings job

**Durability and recovery.** Each block logs logical operations on its vertices, so an epoch saves about 1% of the
state, and redoing it costs a fifth of a replay.

## The problem

Every epoch touches nearly every block, so an increment of changed values would be the whole graph. Even the changed
vertices alone were 24 MB an epoch at scale 0.02, since most changes fall on a hub's large parts. A prototype that
logged operations needed 1.4 MB, but left out the segments, the free lists and the journal.

## What we chose

- **Operations name an end by where it leads.** The prototype named it by its position in a list, which is 8 bytes
  shorter for each outer end that goes. But logs are stored, and a position would mean nothing in another layout.
- **Only `Graph` can change a vertex,** and each of its methods logs what it does. The rules for pairing ends and
  splitting hubs moved to `rewire.rs`, which cannot get round the log.
- **Segments are logged as their final rows.** Their sizes could be derived from the operations, but their roots could
  not: an image does not hold them, so a decoded block has others than the live one.
- **Free slots and labels are bit sets.** A decoded block's free list had another order than the live one's, so a redo
  must be able to take out any number.
- **The fingerprint is a sum of hashes,** which each change updates. It costs a load 3 to 6%, where nothing is logged.
  Ordinary epochs took 4.6, 4.8 and 5.7 µs a change with it, and 4.6, 4.9 and 4.9 without. Of a journal it covers only
  the lengths, since those bytes are just copied.
- **We did not log the epoch's changes themselves.** That would be smaller, and the link log could be rebuilt from it.
  But a redo would then run the algorithm, and so every later release would have to keep this one's.

## Figures

```sh
cargo run --release --example checkpoint -- payments 0.02 20 45 20 7
```

These are medians of 20 epochs, each with its own cut, on four cores of a busy virtual machine, without link-time
optimisation. Every digest was right. The first two columns are from before
[look-ups became cheaper](fewer-cache-misses.md), and from a build that inlined less, so compare their ratios only.

| | `payments`, at first | `identity`, at first | `payments` | `identity` |
|---|--:|--:|--:|--:|
| A full save, MB | 594 | 415 | 594 | 401 |
| **An increment without images, MB** | 7.7 | 7.3 | **5.3** | **5.3** |
| Of that, blocks | 4.7 | 4.7 | 2.3 | 2.6 |
| Of that, journals | 2.7 | 2.4 | 2.7 | 2.5 |
| Replaying an epoch, ms of CPU | 294 | 267 | 180 | 154 |
| The same while logging | 300 | 298 | 193 | 166 |
| **Redoing it** | 57 | 50 | **36** | **33** |
| The first epoch after a restore | 377 | 393 | 176 | 182 |

**We missed two aims.** Logging was to cost under 5%, and costs 7 to 9%, with the engine's tracking of the directory. A
redo was to cost an eighth of a replay, and costs a fifth. The prototype's eleventh counted only the vertices, and redid
many epochs on a block that it had just decoded. A real restore goes cut by cut, so each block is cold again, and it
also restores the directory and the journals.

**We expected to fill the cache of summaries while restoring,** because the first epoch after a restore had measured
five times the usual. From its first batch on it is at most half as dear again, so the cache still fills on use. That
figure leaves out the epoch's first compaction, which runs as the engine starts.

Writing an increment takes 12 to 14 ms when its memory has been used before. It took up to 139 ms in other runs, where a
profile showed the kernel clearing new pages.

## Saving each journal once

At first a journal was saved twice: with its block while it was open at the cut, and again when the next epoch filed it.
Its two logs are most of it, and are nearly complete when solving begins. Filing them then took **30% off each
increment.** The rest of the journal is appended when the next epoch begins.

A filed journal also loses its parts at different ages, and each loss would have saved the rest again, which for epoch 0
is 3 GB at scale 1. So filed journals have operations too.

The rings and feed rows that are settled before a cut are still saved twice. That matters only for epoch 0 of a graph of
many small rings. Ending it would take keeping the open journal outside its block, and a second look-up for each
message. The rotation of images saves journals again, as it does all other state.
