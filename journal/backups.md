# Backups, and an archive of the ledger's log

**Durability and recovery.** Pin blobs in the ledger, have every node copy a share, and archive the log itself.

## The problem

A cluster that lost a majority of its disks could only be salvaged, and nobody could ask what it had known last week. At
scale 1 a chain is about 40 GB and is trimmed every few seconds, so one machine cannot copy it before it has changed.

## What was chosen

Only the pacing below was decided by measurement. The other options were weighed on paper.

| Question | Chosen | Passed over |
|---|---|---|
| How does a backup keep its blobs? | References in the ledger's catalog, let go of share by share | Chasing the chain with no pin. A slow store would never catch up, and any restart would leave a gap in the archive. |
| What does the archive hold? | The log's entries, and the blobs of their batches | A record for each epoch. It would need a second format for batch ids, bookmarks, times and builds. Old logs must be replayable anyway. |
| Where do entries wait for the store? | In the replicated state, up to 16 MiB | In each node's memory, which a restart of the whole cluster loses |
| How does a restore fill the disks? | Each node reads its share, and the others ask it for their fragments over the peers' port, before the cluster forms | Each node reads everything, as it first did: 128 nodes would fetch 5 TB for a backup of 40 GB. It remains the way round a lost message or a restarted node. Passing fragments through the store would need the right to write there. |

The bookmarks needed care. A backup is of the latest announced epoch, but by then a producer may have set a bookmark
that vouches for a batch of the next. So the state keeps what each bookmark was when each unannounced epoch opened, and
a restore puts that back.

`object_store` asks a cloud's metadata address when it finds no credentials. A node now refuses first, with a message
that says what to set. S3's error replies can repeat a request's key and token, so only their code is kept.

## Pacing

`scripts/backup-bench.py` runs `payments` on five nodes, with whole backups to MinIO back to back for 20 s in every 40.
Cells are p50 / p90 / p99 in ms. The first four rows had four cores of a machine that was busy with other work, which
MinIO shared at idle priority, and about 75 epochs in each cell. So their p99 is little more than the worst epoch.

| Pacing | Scale, cores | Without a backup | During one | A backup |
|---|---|--:|--:|--:|
| Background priority alone | 0.02, 4 | 52 / 81 / 131 | 69 / 119 / 163 | 1.1 GB in 3.8 s |
| The same again | 0.02, 4 | 56 / 85 / 140 | 65 / 114 / 179 | 3.5 s |
| Pause from a close to its announcement | 0.02, 4 | 48 / 66 / 95 | 67 / 141 / 188 | 3.7 s |
| The same, on a much busier machine | 0.02, 4 | 81 / 124 / 157 | 85 / 147 / 223 | 10 s |
| **Also pause for 400 ms before the expected close** | 0.1, 24 quiet | 38 / 42 / 48 | 37 / 42 / 45 | 5.2 GB in 9.6 s |

The guess that it is enough to pause at the close was wrong. The likely reason is that an epoch takes about as long as
the blobs that are already in hand. The last row is from another machine, on which the first two designs were not run,
so it does not show how much of the gain is the pacing's. In that run a restore served after 13.5 s, and announced its
next epoch after 17.8 s.

At scale 0.25, one run of 100 epochs had five nodes on 32 cores, and a folder in memory as the store. A backup of 10.3
GB took 26 s. The restore served after 44 s, and announced the same digest after 55 s. The 41 epochs without a backup
took 112 / 217 / 327 ms, and the 48 during one 92 / 207 / 299. The host was busy, and that noise would hide a small
effect, so the run does not show that the p99 stays within 1.25 times. A second run was given too little time, and
printed nothing.

## The archive

At scale 0.02 on the four busy cores, a restore from an archive whose only backup was from before the load served after
8 s. It announced its next epoch after 75 s, having replayed the load and 100 epochs. A backup after each bulk load
would avoid that. What the archive costs in latency has not been measured on a quiet machine.

## Mistakes on the way

- The status named an epoch as archived once a later backup held it, while the log before it was still on its way. A
  restore to a time between the two was rightly refused, in about half the runs of one test.
- A request to a store that had hung kept its node from every later backup, even to another store.
- A node looked for the store's folder on the thread that also guards the disks, so a hung mount would have stopped
  both.
- `grow` dropped the archive from the new cluster's configuration.

## How it works

The ledger [records](../crates/ledger/src/state/backups/mod.rs) which blobs are to be copied, in shares of 16 MiB, and
keeps each until its share is reported as copied. The nodes that are up divide the shares between them. Each
[copies](../crates/server/src/archive.rs) two blobs at a time, on one thread of background priority, and pauses from
shortly before an epoch's close until its announcement. The node that began the backup then checks that every blob is in
the store, and writes the *manifest*, which is a snapshot of the ledger.

The archive adds every later entry of the log, and the blobs of its batches. A restore
[applies those entries](../crates/ledger/src/replay.rs) to a manifest until it reaches its epoch. It then makes the new
cluster's log and fragments [as a salvage does](../crates/ledger/src/successor.rs). Each node writes its folder beside
its empty one, and [takes it up](../crates/server/src/disk/staged.rs) only when all are whole.
[`layout.rs`](../crates/server/src/archive/layout.rs) lists the files. Each has a format number and a checksum, and
every later release opens them.
