# Damage is found when it happens, and not when the data is needed

**Durability and recovery.** Keep a copy of the log's latest write, watch the files' fingerprints, and doubt every
fragment at the first sign of damage.

**Partly replaced:** the log has left `fjall` for [a file of its own](log-file.md), but what is said here of fragments
still holds.

A node that is wrong about being whole invites the one failure too many, so each write to the log has a durable echo,
each file has a stamp, and the first bad fragment puts all the others in doubt.

## A damaged tail looks like a torn one

After a power cut, a log that ends in nonsense is normal, and `fjall` cuts the nonsense off. It does the same to synced
records that have been damaged. We kept a tally of writes beside the log to tell the two apart, but did not sync it, so
it was up to 30 s behind in just the case that it was for.

`experiments/log-tail/power-cut.sh` shows it on a real ext4, by copying a mounted image. One node closes 20 epochs:

| Bytes zeroed at the end of the log | With the tally | Now |
|--:|---|---|
| 40 | Starts, with 19 closed | Starts, with 20 |
| 1,024 | Starts, with 15 closed | A lost disk: alone it stops, and with peers it rebuilds |

A tally must be synced *after* the log, or it could be ahead of an honest torn tail. Syncing both at once, and allowing
the tally to lead by one, leaves the last write in doubt after most power cuts. But if the second file holds the write
itself, and not just its number, there is no doubt to resolve: torn or damaged, we write it again.

`experiments/log-tail/main.rs` times the three, taking turns write by write. Two runs on one 32-core virtual machine
that was very busy with other work (load average 56 to 71), so only the comparison means much. Times are p50 / p99 in
ms.

| | Alone | Alone again | Beside 60 MB/s of synced writes | The same again |
|---|--:|--:|--:|--:|
| A tally, not synced | 1.00 / 7.1 | 0.68 / 5.9 | 0.70 / 5.6 | 0.37 / 9.9 |
| A tally, synced after the log | 2.06 / 11.0 | 1.27 / 9.5 | 1.37 / 8.8 | 0.66 / 16.8 |
| **A copy, synced alongside** | 0.61 / 8.5 | 0.81 / 7.2 | 0.79 / 6.6 | 0.50 / 11.3 |

The synced tally is a one-line fix, and doubles the wait. The copy, which we call the echo, adds about 0.1 ms at the
median (we cannot explain the first run's figure) and a fifth at p99. It does double the log's syncs, which counts on a
volume that rations them.

Two details took thought. The echo's two files take turns by which has the latest write, and not by odd and even:
otherwise two power cuts in a row could tear both, and make a sound disk look lost. And a write that only the echo has
is put back with the next write, not at the start, or a node could not start on a full disk.

## Fragments that are damaged while the node runs

They were found by a scan of 2 MB/s, and at most ten fragments a second, that read through the page cache. With its
segments deleted, cut short or overwritten, a real node went on reporting no missing fragments. After finding one bad
fragment of ten, it rebuilt that one and reported none again.

| Idea | Verdict |
|---|---|
| Scan at full speed all the time | Competes with every sync, to find what a `stat` can. |
| `inotify` | Cannot tell our writes from another's, and can overflow. |
| **Remember each file's inode, length and time** | One `stat` for each 32 MiB, twice a second on a thread of its own, and one before each append. `/metrics` waits for a round, so "whole" is never older than the question. |
| Recheck only the file that changed | Whatever harmed one file may have harmed others in ways that leave no stamp. |
| **Doubt everything at the first sign** | It is what a start does already. |
| **Pace the scan by what is held** | A pass takes 5 minutes at most: 10 MB/s for 3 GB, one read at a time, at low priority and past the page cache. |

The same stamps guard the log. A folder that was replaced under a running node used to leave it syncing happily to
deleted files.

Two checks that these bite. The simulator deletes fragments under running nodes; if the ledger ignores the news, 29 of
the 44 seeds with that fault catch a node that claims to be whole. And we changed four bytes in the image beneath a
mounted ext4, which leaves no stamp: after 1.5 s the old scan, reading the page cache, had found nothing, and the new
one had counted the fragment.

## What it costs

`tidewater bench --shape payments --scale 0.03 --epochs 50 --nodes 3`, before and after in turn, on one 32-core machine:

| Seed | Before, p50 / p99 in ms | After | One node's CPU in 45 s: echo, scan's reads, stamps |
|--:|--:|--:|--:|
| 501 | 15.5 / 40.9 | 15.9 / 32.6 | 95, 222, 8 ms |
| 502 | 19.8 / 79.8 | 28.2 / 56.0 | 85, 153, 7 ms |
| 503 | 22.9 / 40.9 | 29.7 / 58.7 | 80, 73, 7 ms |

The new threads take under 1% of a core. The latencies settle nothing: the median is worse in all three and the tail
better in two, but other work held the load average between 80 and 540. We have not measured the scan of a disk that
holds gigabytes.

## What else that turned up

- **One bad header lost the rest of its segment at the next start,** though every fragment behind it read well until
  then, and it might be the header of a fragment long deleted. The start now searches for the next header, and a check
  reads the header too.
- **A fragment whose write had failed counted as held,** and so not as missing.
- **A fragment that was confirmed, but whose descriptor had yet to commit,** must be doubted as well, and so must one
  whose check began just before the damage.

## Sound bytes in the wrong place

Reading the code again, we asked what a checksum that holds really proves. Each of these has a test, and the first two
returned wrong input without a word.

- **A fragment's checksum did not say which shard it was.** Clone a machine, delete the log because the node refuses
  another's, and its fragments all pass, and decode to nonsense. The checksum now covers the shard's number.
- **A machine restored with its memory uses a blob's id a second time,** and kept the new payload for the old batch. The
  descriptor now has a digest of the payload, made from hashes that we had already, and the checksum covers that too.
- **The echo vouches only for the end of the log.** `fjall` can have two journals for a moment, and a cut in the older
  would lose writes from the middle. We have not seen that happen. Each write now carries one checksum over everything
  that the log holds.

## What the black-box checker then found

- **A deleted data folder looked like a full disk,** because asking for its free space failed, so the node waited for
  room for ever. We now ask through the open folder.
- **We watched only the log's files that we write.** With `fjall`'s list of tables deleted, a node said that it was
  whole, and was a lost disk at its next start. `fjall` changes those files in the background, so a stamp proves
  nothing; but it always makes a new file when it does. A change without one now has the log closed and read back, which
  costs only time if we are wrong. In 70 s and 136 MB of writes it never was.
- **Small fragments were rebuilt at about 40 a second** on a busy machine, 16 at a time. The bound is now on fetches, so
  a small cluster does up to 128 at a time. We have not timed that.

## What remains

Rot that changes no stamp is unknown until it is read: within a pass for fragments, and at the next start for the log.
So is a write by another program that lands [at the very moment](bugs/write-during-an-append-passes-for-our-own.md) of
one of our own to the same file.

## Orphans kept a repaired node counted as failed

Some small repairs showed missing fragments for nearly a minute, which is how long an orphan lives: a fragment whose
writer died, or tried again, before its descriptor committed. Damage puts those in doubt too, since the descriptor may
yet commit and count on them. But the checksum needs the descriptor, so only the sweep ended the doubt.

Simply not counting them would let an operator move on to the next disk, and a late descriptor then rest on a lost
fragment. So the node takes its confirmation back, in the log: one number for each node, the tick through which it is
not to be counted on. In a story with one orphan, the count now reaches 0 within 8 s. A second story has the late
descriptor refused.

## Finding damage: the rules in full

| Damage to fragments | Found |
|---|---|
| From before a start | By reading everything back at full speed. |
| A file deleted, replaced, cut short or written to | Within half a second, and before `/metrics` or `/readyz` answers: the node compares each file's inode, length and time with what it left. That is [still broken](../docs/known-issues.md) for a write at the very moment of one of the node's own to that file, which only the scrub finds. |
| A read that fails, or a reader's complaint | At once. |
| Rot that leaves no other sign | By a *scrub*, which reads the device itself, not the page cache, and paces itself to finish in 5 minutes, unless writes are waiting for a slow disk. `tidewater_scrub_age_seconds` bounds how long ago each fragment was last seen to be sound. |

Any of these puts *every* fragment in doubt, and `tidewater_missing_fragments` counts each until it has been read back.
One whose descriptor has not committed cannot be checked, so after 5 s the node records in the log that no descriptor
may count on it, and stops counting it.
