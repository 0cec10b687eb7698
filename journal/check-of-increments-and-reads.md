# An outside check of the seventeen fixes, increments and the new reads

**Measuring and testing.** Attempts to break the seventeen fixes from outside found five bugs, which are now fixed.
Thirteen runs of the audit, with 128 faults, found no loss and no wrong answer. The last two ran on ad53ca42. The check
used only the documents and the programs, without the source.

## What was found

| Commit | Finding | Outcome |
|---|---|---|
| bce2abb4 | `load -` took a cut-off pipe for the whole. It linked a wrong account, and a second run doubled the rows before the cut. | Fixed |
| bce2abb4 | `vouch` accepted a copy that lacked its fragments. Deleting the originals, as the runbook allowed, lost an acknowledged batch. | Fixed |
| 07f4b12e | That fix made `vouch` refuse every folder that `salvage` or `grow` wrote for other hosts. | Fixed |
| bce2abb4 | The Kafka connector set aside ten more common encodings, such as names in capitals, and went on. | Fixed |
| bce2abb4 | Copying a backup over `init`'s folder let `form` make a second cluster. | Fixed |
| bce2abb4 | `add-node` just after a member's crash was accepted. One machine, restored without a trace, then forked the cluster with that member. | Not changed. Two of three machines have failed, and the stated assumption covers it. |
| bce2abb4 | Of about 1,600 interrupted Python sends, none lost or doubled a row. But two raised `RuntimeError` instead of the handler's exception, and 24 of 399 `TimeoutError`s from a handler never reached the caller. | Not tried again |

The other variations held. They covered forks while threads send, cut and edited workloads, paging, an interrupted
`grow`, Kafka's order through kills, private files, unreadable VMClock files, and new histories of a job whose runs
differ. Upgrades from the real program of edfac79 held under load: on a timer, with manual epochs, with a node down,
undone by a wrong digest, and stopped. The last upgrade was to 0900b34a.

## The earlier reproductions

Of 96 scripts, 95 ran, on commits from bce2abb4 to 3be3560d. All 16 for lost data and wrong answers passed. Three
outdated ones passed once their set-up was mended, and the one for a restored minority still cannot set up its case. The
one for large batches has all its rows refused, as at edfac79. Three about names and `form` failed, and passed once
fixed. These failed, and were not run on the final code:

- Six known delays and refusals: small batches, a restart's memory, `memory.high`, a rolling restart, stopping the
  leader, and an idle cluster's checkpoints.
- A failure in a bulk load took 125 s at a load average of 150 to 200, and 70 s at 31. With edfac79 it took 53 s at 43.
- Restarts in every checkpoint took up to 34 s, at a load average of 180.

All had 4 cores of a busy machine of 32, often shared with another test.

## The audit

| Commit | Seeds | Nodes at the start |
|---|---|---|
| 97e7c221 | 755965, 927859, 666314 | 3, 3, 5 |
| 07f4b12e | 422955 | 3 |
| a99a04c7 | 779094 | 3 |
| 887dcb34 | 287393 | 5 |
| 773f2bb9 | 213777, 389108 | 7, 3 |
| 3395741d | 523940 | 3 |
| bf0df214 | 793740 | 5 |
| 0900b34a | 460526 | 5 |
| ad53ca42 | 277731, 162034 | 3, 3 |

The faults included kills, pauses, partitions, harmed disks, resizes, handovers and moved folders. The runs checked
52,473 batches, 9,145 digests, 9,948 feeds and 359 recoveries, and killed `load` 64 times. The longest recovery took
12.2 s, in a run whose load average reached 117. Bookmarks held in 141,155 checks.

Seeds 523940, 460526 and 277731 tested increments on 400,000 more accounts. They killed some or all nodes at 36 points,
with checkpoints of up to 70 MiB. The first two saw about 100 checkpoints each. Rotation is not visible from outside,
and is inferred from their sizes levelling off. Seventeen of `generate`'s shapes were also replayed amid kills, eight of
them on 0900b34a, and every digest, feed and sampled look-up was right.

The two runs on ad53ca42 were short: 8 faults and 506 epochs, without TLS. Only they checked `closed_at` (4,342 checks),
bulk look-ups (286), lists of rings (373) and exports (52).

Seed 755965 reported two announcements as gone too soon. That was the recorder's mistake: its subscribers started 5 s
late, so it misjudged epoch 0's age. They now start first, and the check is unchanged. Seed 524418 stopped at a mistyped
flag. Of the planted violations, one was missed through a mistake in the verifier's reuse of a record, which was mended.
Another, an early `410`, was missed in a record with handovers, and caught in another.

## Not run

- Paths, hubs, a ring's links, `follow`, `close?at=`, skewed clocks, and the limits of `--keep` and `--keep-bytes`.
- An upgrade from edfac79 to the final code, and the migration from cef0337.
- Power cuts, real machines, and increments at scale.
- systemd, Kubernetes, a real VMClock device, `rsync` and `ssh`. Folders were moved with `cp` and tickets.
- The README's two `cargo` commands, and the reproduction that needs the `cycles` job.
