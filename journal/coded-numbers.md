# Coding a checkpoint's numbers

**Durability and recovery.** Write each field of a column or a journal as distances from a guess, with zstd for the
tokens alone, which leaves a sixth fewer bytes for about the same CPU.

## Where the bytes went

This is `ordinary` with seed 769681, at scale 0.02 on eight workers with no network. It is in bytes for a change, after
zstd, for increments with no images. Eight nodes send 1.75 times as much, and 128 send 2.25 times.

| Epochs in the increment | 1 | 4 | 8 |
|---|--:|--:|--:|
| The open journal | 66 | 16 | 8 |
| Sealed journals of slots and trees | 20 | 21 | 25 |
| Feeds | 18 | 18 | 21 |
| Journals of links | 9 | 10 | 11 |
| The shards' vertices | 35 | 25 | 25 |
| Their trees and lists | 14 | 11 | 11 |
| Homes | 6 | 4 | 4 |
| **In all** | **179** | **112** | **112** |

The last column's epochs were busier. **We had expected the columns to be most of it, and history is over half.** The
scorecard's 450 bytes are far more than these, which is
[a matter of images and of how often a cut is made](fewer-images.md).

zstd did little for the journals, whose tables are packed bit by bit, and whose sorted slots took 20 bits where their
gaps have 7. In a column's item it mixed the planes of eight fields under one Huffman table, which cost a fifth.

## What we did

[`numbers`](../crates/dataflow/src/numbers/mod.rs) tells each number as its distance from zero, from the number before
it, or from a hint. A column's hint is the element's index or one of its earlier words, whichever a sample favours: a
vertex's parent is often beside it, and is often its first neighbour. A table's hint is its first column. Nothing
changes in memory.

The cluster's format decides which layout is written, as each chunk is taken. So a rolling upgrade saves in the old
layout until its way back has ended. A journal is now cloned under its lock, and packed by the saving thread. The open
journal used to be packed on the worker's thread, as the epoch after a cut opened.

| Bytes for a change, or a loaded row | Format 19, after zstd | Format 20 |
|---|--:|--:|
| That seed at scale 0.04: six epochs | 118 | 98 |
| The same: a full save | 38.9 | 33.5 |
| At scale 0.01 on 24 workers: six epochs | 108 | 97 |
| At scale 0.002 on 48 workers, where lists are short | 119 | 117 |
| `chords`, six epochs | 41 | 36 |
| `payments`, six epochs | 27.7 | 27.6 |

At scale 0.02, packing six epochs took 0.27 s of CPU where it had taken 0.12, but zstd no longer follows, which had
taken about as long again. Unpacking took 0.22 s, against 0.12 and about 0.05. So an increment's restore takes a little
more CPU for its changes.

## Beside the libraries

These are the 6,735 lists of two shards' increment of eight epochs, with 4.4 million numbers. Each time is the best of
three.

| Coding | Bits | To write, ns | To read, ns |
|---|--:|--:|--:|
| Byte planes, and zstd for each list | 16.41 | 10.7 | 5.0 |
| `pco` 0.4 at level 2; 4; 8 | 15.71; 14.99; 14.79 | 40; 53; 128 | 5.3; 5.7; 7.4 |
| `pco` at level 4, with deltas only for sorted lists | 15.11 | 22 | 6.5 |
| Our tokens, with an rANS coder of our own | 14.36 | 7.2 | 4.2 |
| **Our tokens, with zstd** | 14.46 | 8.7 | 3.8 |

**We wrote the rANS coder first,** since we guessed that zstd would be slow to start for a list of 650 symbols. It is
not, if its context is kept. So ours gained under 1%, and is now [a patch](../experiments/symbols-by-rans.patch) for
467d0975. `pco` has no hints, and takes over twice as long to write.

The first writer took 13 ns for a number, with every guess tried for every list, and with checks on its own arithmetic.

## What is left

Ids are two fifths of an increment, and have 64 bits of information each. All of these were argued from counts, and not
built.

| Option | It would spare | Why not |
|---|--:|---|
| A feed names slots, and not accounts | 14% | A read of the feed would need the shard's lock, and 300 epochs of departures. |
| Seal the journal before the cut, so that it is saved once | 8 to 10% | Sealing would be on the path of the epoch that is cut. |
| Sort a feed's accounts, and name each ring by its place among them | 5% | A restored feed would differ from the live one, and the tests of restores compare them. |
| Work out a tree's sum again | 3% | A restore would take a cache miss for each vertex. |
| Sort the homes, and code their gaps | 1%, and 7% of an image | They are packed under their lock, in runs of 16. |
