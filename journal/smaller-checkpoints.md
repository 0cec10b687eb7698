# Smaller checkpoints

**Durability and recovery.** Let the job pack its own tables, and go on saving them whole.

The rings job packs its own tables bit by bit, which leaves 69% of the bytes for `payments` and 84% for `identity`, and
takes less CPU than compressing them did.

## The problem

At scale 1 a checkpoint was 30.9 GB for `payments` and 23.0 for `identity`, after LZ4. They were saved without a break,
and were 80% of all the bytes between machines. A restore is bound by the network, so the same bytes are a large part of
a recovery.

This is where they went, in MB, at scale 0.02 with 16 workers, after 20 epochs:

| Table | `payments` | packed | `identity` | packed |
|---|--:|--:|--:|--:|
| Accounts, with their short lists of links | 393 | 265 | 279 | 220 |
| Pages of long lists | 128 | 71 | 2 | 2 |
| Members of large rings | 72 | 31 | 8 | 7 |
| Small rings | 0 | 0 | 93 | 67 |
| The feed, nearly all of it epoch 0's | 62 | 29 | 102 | 101 |
| History for look-ups | 2 | 2 | 18 | 18 |
| **In all** | **657** | **398** | **503** | **415** |
| After LZ4 | 563 | 398 | 483 | 415 |

```sh
cargo run --release --example checkpoint -- payments 0.02 16 20 20
```

**We had hoped for half.** But nearly every byte is an id, and an id has 51 bits of information in `payments` and 64 in
`identity`.

## What we did

- **A keyed state may bring [its own encoding](../crates/dataflow/src/state/packing.rs),** which is given 16 entries at
  a time. With borsh alone a value cannot refer to its key, nor use less than a byte.
- **The job packs five tables.** Ids in order become gaps, high bits that
  they share are left out, a parent or a ring's name is given as a place among the neighbours, and small numbers take a
  few bits. It touches all 16 values first, so their cache misses overlap.
- **LZ4 finds nothing in that,** but other jobs need it. So a chunk is compressed only if four samples of it lose a
  sixteenth.
- **Fewer copies.** A chunk gets its room at once, and is coded where it lies. A restore unpacks outside the lock, and
  grows each table once.
- **The lock is handed over.** Saving holds it for 64 KiB, which is about 0.3 ms, and used to take it straight back.

Four nodes with TLS on one 32-core machine, at scale 0.0625 with 32 workers. `3a45dc1` and `84f0633` ran alternately on
seeds 521, 522 and 523, and every digest was right. Other work held the load average at 38 to 59, so latencies and wall
times meant nothing, and we give only CPU. That is of the threads that pack, compress and code, in seconds.

| | | Checkpoint, MB | CPU to save it | CPU to restore it |
|---|---|--:|--:|--:|
| `payments` | Before | 1,824 | 14.1, 14.6, 14.0 | 8.4, 13.8, 8.1 |
| | After | **1,257** | **7.0, 7.4, 7.0** | 10.1, 7.4, 8.6 |
| `identity` | Before | 1,440 | 7.9, 6.5, 7.8 | 5.9, 5.7, 5.8 |
| | After | **1,214** | **5.5, 5.3, 5.1** | 5.7, 7.0, 5.5 |

**Restoring takes as much CPU as it did,** and only fewer bytes. At scale 1 on 30 machines, `identity`'s first
checkpoint was 19.8 GB.

## Increments

[The first entry](checkpoints.md#whole-or-increments) guessed that they would be a quarter of the size. An entry that
changes after a cut is set aside, so we can weigh exactly those. This is the same example on seed 531. It leaves out new
entries, of which `identity`'s logs add about 1.3 MB an epoch, or 0.3%.

| Changed, of the whole | In 1 epoch | In 20 |
|---|--:|--:|
| `payments` | 4.0% | 31% |
| `identity` | 2.1% | 18% |

In `payments`, five sixths of the pages of long lists change in 20 epochs. Suppose an increment every 20 epochs, and a
whole checkpoint in place of every fifth. Saving would then send 45% of today's bytes for `payments`, and 39% for
`identity`. But the unluckiest restore would read 2.2 and 2.0 times as much, and restoring is what
[promise 5](promises.md) is shortest of. Whole checkpoints at two fifths of the rate would save as much, and
lengthen the replay instead. **So increments are no clear win for `payments`. For `identity`, whose replay is slow, they
probably are one.** We did not build them.

## What else we weighed

| Option | Verdict |
|---|---|
| Decode in larger stripes, since each has a fixed cost that was a tenth of a restore's profile | Measured, with 64 nodes and 31 dead. A 4 MiB chunk took 14.4 to 15.1 ms in stripes of 1 MiB, 13.9 to 14.2 in 2, 14.3 in 4 and 15.4 in 16. We left it. |
| Checksum a chunk only once | All the hashing was a tenth of the CPU of saving, and each checksum guards a different step. We left it. |
| Rebuild the members of large rings instead of saving them | Argued. Packed, they are 8% of `payments` and 2% of `identity`, and the engine would need state that it does not save. |
| Save each link at one end only | Argued. A restore would have to send every link across the network again. |
| Let an account that has not moved stand for its own row in the feed of epoch 0 | Argued. It is the best that is left: up to 22% of `identity` for the first 320 epochs. It needs a bit in each account, and a way to page through a table while that changes. |
| Keep the chunks of old feeds from one checkpoint to the next | Argued. They never change, but the ledger would have to let two checkpoints share a blob. |
