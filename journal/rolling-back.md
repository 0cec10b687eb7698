# Survivors roll back in memory

**Durability and recovery.** Keep an undo log of keyed state, so that a new generation fetches only the workers that
were lost, and a planned change fetches those ahead.

## The problem

With 63 of 128 machines frozen, [about 19 of 28 s](quick-gains-on-128-machines.md) went on restoring a chain of 46 GB.
Every worker was thrown away and fetched, even on a machine that had not failed, and even when a node merely returned.

## Decisions

- **Only keyed state survives.** The next engine builds its operators afresh, and takes the maps. So a rollback is right
  from any step of an epoch, and a job needs no code for it.
- **A map keeps old values, and a large value may log its own way back.** The directory's entries are 12 bytes, so they
  are copied at every change: finding out whether a change is the first would cost a cache miss. Filed journals change
  three or four times in their lives, so they are copied too. Only blocks have an undo log of their own.
- **A block's undo log is apart from its log of operations.** Operations lack the old values, and give up at a repack.
  Reversals are never stored, so they can name positions, and a rollback then gives the very bytes of the cut. That lets
  the tests compare encodings.
- **A log that outgrows its block becomes an image of the old block.** Giving up would have been simpler. But blocks are
  repacked, and empty ones are filled, on ordinary days, and one lost log means fetching its whole worker.
- **Each node decides alone.** A survivor is used only if its engine made the sealed cut or started from it.
- **A worker that was fetched ahead is just another survivor.** It is brought forward by emptying the segments that have
  later images, and loading the later chunks. Nothing is pinned for it. A chunk that is trimmed meanwhile has only such
  segments, so it is skipped.
- **Chunks that clients wait for use the payload lane.** See below.

## What each step gains

On 128 machines at scale 1, with `payments`, two replicas and 63 machines frozen, one run each:

| | Chain, GB | Restore, s | Stall, s |
|---|--:|--:|--:|
| Every worker is fetched (46afdb7a) | 46 | About 19 | 28 |
| Rollback, and workers that stay put (23792a79) | 56 | 14.8 | 24 |
| And awaited chunks in the payload lane, with quicker detection (fb9a986a) | 52 | 13.7 | 20 |

**The aim of 12 s is missed.** In the second run, the 32 survivors of the replica that owned the chain fetched nothing.
But the other replica has another inner state, so each of its 33 survivors fetched eight workers, or 880 MB. A restore
ends with its slowest member, so halving the bytes gained only a fifth of the time.

On one quiet machine of 32 cores, seven nodes ran `scripts/steady-recovery.py --scale 0.1 --epochs 25 --returns`, with
its waits shortened to 4, 11 and 22 epochs. These are three alternating runs each, without link-time optimisation. Every
answer was right.

| | Before (349f3423) | Rollback and fetching ahead (d3deacff) |
|---|--:|--:|
| Three frozen with the leader: the stall, s | 5.4, 5.5, 5.4 | 2.7, 2.2, 2.6 |
| Their return: the slowest epoch, ms | 1,474, 1,520, 1,539 | 391, 467, 112 |
| Latency before the fault, median, ms | 32, 34, 32 | 34, 35, 36 |
| Peak memory of all nodes, MiB | 9,752, 9,897, 9,764 | 9,946, 10,055, 9,892 |
| CPU of the whole run, s | 1,291, 1,199, 1,238 | 1,295, 1,258, 1,286 |

The second build also notices a mass failure about 1.6 s sooner, so the rollback's own gain is about 1.3 s. Epochs close
once a second, so the slowest shows only the part of a pause that follows a close. The pause of a return may therefore
exceed half a second.

`scripts/planned-changes.py --scale 0.1 --epochs 52` ran in the same way. A dash means that the input ended before that
change did. Those runs stopped before their verdict on the answers, and the others were right.

| The slowest epoch, ms | Before (349f3423) | After (547ad7db) |
|---|--:|--:|
| Growing from 7 nodes to 10 | 1,640, 1,830, 1,532 | 409, 385, 528 |
| Shrinking to 7 again | –, 2,032, – | 697, 383, 533 |
| One follower killed | –, 2,607, – | 1,519, 1,222, – |

**So half of the resizes missed the aim of 500 ms.** The copying of a resize also slows the other epochs: their median
was 78 ms before, and 99 and 102 after.

At 52bf8e3b the same script ran each case once, on a quiet machine of 32 cores. Every answer was right.

| Seven nodes, `payments` at scale 0.1 | The slowest epoch, ms | The aim |
|---|--:|--:|
| Three frozen, with the leader | 2,547 | 8,000 |
| Their return | 229 | 500 |
| Growing to 10 | 355 | 500 |
| Shrinking to 7 | **1,457** | 500 |
| A rolling restart, with two replicas | 155 | 500 |
| The leader killed, with two replicas | 46 | 1,500 |
| A node killed and started every 5 s, for two minutes | 1,567 | It keeps up |

A kill while the load was being saved added about 16 s to a load of 20. Three epochs of the shrinking were late. Two of
those came about 4 s before the workers moved, while data was being copied and workers fetched.

## What the logs cost

These are from `checkpoint SHAPE 0.005 4 22 50 SEED`, an example of the rings crate, with seeds 7 to 9. Three engines
take turns on four cores of a very busy machine, without link-time optimisation. Each figure is a median of 50 epochs.

| CPU of an epoch, ms | `payments` | `identity` |
|---|--:|--:|
| With no logs | 76, 66, 75 | 66, 71, 74 |
| With the log of operations | 79, 72, 80 | 73, 77, 81 |
| With undo logs too | 85, 76, 81 | 78, 86, 90 |
| Rolling back four epochs, once | 63, 38, 69 | 39, 37, 29 |

**All logging was to cost under 10%, and costs 8 to 15% on `payments` and 19 to 22% on `identity`.** That is with a cut
after every epoch, which is the dearest case. Only the replica that owns the chain pays it. Four epochs' undo logs took
14 MB, or about a tenth of a full save.

## Where a restore's time went

We guessed at frozen holders, at slow disks and at decoding. The traces of 14 survivors of the second run said
otherwise.

| | Measured |
|---|---|
| A fragment's read from disk | 1 to 2 ms at the median, and about 800 a second on each node |
| Decoding, and unpacking with redo | About 2.5 and 3 core-seconds on each node that fetched |
| A bulk message's wait for its window | 10 to 140 ms at the median, against 4 to 14 ms in the payload lane |
| The machine's CPU for sending | Roughly 0.8 of a core for 45 MB/s of bulk, and 0.3 for 85 MB/s of payload |

The bulk lane shrinks its window at 8 ms of delay, which busy machines exceed with no queue at all. It then sends 4 KiB
at a time, each with an echo. So a restore that no other replica covers now asks for its fragments in the payload lane.
Each disk also has 16 readers in place of 4.

We expected 4 to 6 s from that, and got 13.7. In the third run 10 of 14 traced nodes had nothing left to load after
7.7 s, but those include the ones that fetched nothing. The other four were short of CPU, with 3.3 cores busy and the
rest partly stolen. One of them used about 36 core-seconds: 16 outside the process, for the tunnels, 5 for unpacking and
redo, 4.7 for decoding, 3 for sockets, 2.5 for reading its disk and 2 for control. The lane also has a cost: one close
took 6 s during that restore. The stall was 1.8 s of detection, the restore, and seven epochs of 0.6 s.

Two smaller changes followed. They have been timed only by themselves, on a busy machine.

| | Before | After |
|---|--:|--:|
| Decoding 3.1 MB from 57 of 128 fragments, without the unused parity shards; median of 41, ms | 6.2 | 4.4 |
| Reading 56 KiB past the page cache, in a script; CPU in three runs, µs | 100, 93, 82 | 53, 47, 53 |

What is left is bytes. By our estimate about 15 GB of the chain is history, and a node that fetches eight workers pays
for every byte in the kernel, in decoding and in unpacking.

## What was not done

- **The cache of summaries is dropped by a rollback.** Refilling it took about 1.2 core-seconds at scale 0.02, a fifth
  of a recovery's CPU. Keeping it would help no epoch, because each waits for the fetched workers, whose caches are
  empty anyway.
- **History is still restored before the first announcement,** and blocks still keep `link_log.rs`. We had meant to read
  past links from the undo log. But that log is dropped when memory is short, reaches back only to the last seal, and is
  not kept by the second replica, while look-ups are promised for 20 epochs on both.
- **A replayed epoch still compacts.** On 65 machines that was 230 to 330 ms of its 600. Skipping it would make solving
  dearer just when the job is behind, and so could feed on itself.

## Checks

The test cluster compares every rollback with a full image of its cut. `TestCluster::fail` strikes at a random step, on
all shapes and under the audit. The simulator catches four planted bugs: `wrong-cut`, `keeps-half-restored`,
`kept-added-keys` and `keeps-replaced-segments`. Of about 5,900 fresh seeds in ten modes, one failed, for
[an older bug](bugs/late-member-starts-from-no-digest.md).

Another 3,900 ran at 547ad7db. In `--tight-disks --seed 940172`, four nodes of seven announced every epoch, but still
refused input for want of disk 30 s after the faults. Its cause has not been found.
