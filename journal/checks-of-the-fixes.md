# Checking the fixes since cef0337 from outside

Not a decision: each check of [the list of promises](../docs/promises.md#every-promise-and-its-latest-result), by
somebody who had not read the code. Every node was its own process, on one machine.

## While the fixes were landing

71 runs on 73fea9a, 68913fb, db26f63 and 481afd9, with 587 faults and 146,396 batches, at load averages of 30 to 165.
They included 339 power cuts of loop devices, 142 full disks, 26 changes of credentials, `salvage` under load, the Kafka
connector, the Python client, and the jobs `hops` and `cycles`. The slowest recovery took 13.7 s.

| Violation | Since |
|---|---|
| A disk that was overwritten in place lost a batch, and so did a founder. | [Fixed](bug-old-disk-votes-while-leader-is-paused.md) |
| A disk that was put back to a snapshot of its blocks lost a batch. | [Open](bug-old-disk-votes-while-leader-is-paused.md) |
| A founder that was restored without a trace forked the cluster, for a client that returned no membership. | [Open](bug-restored-founder-forks-the-cluster.md) |
| `form` on a rebuilt machine acknowledged a batch that the real cluster never got. | [Open](bug-form-with-a-stale-file-makes-a-second-cluster.md) |
| Tight disks still stalled an epoch after the first fix, in two runs of four. | [Fixed](bug-tight-disks-stall-an-epoch-for-good.md) |
| A paused leader gave a stale status, before that was fixed. | [Fixed](bug-paused-leader-vouches-for-stale-status.md) |
| Just after a shrink to two nodes, damage to one made a blob unreadable, though both were ready. | [Fixed](bug-shrink-to-two-leaves-a-batch-on-half-of-each-disk.md) |

One more report was the recorder's own mistake: it left out a `PUT` that was still waiting when the run ended. With that
batch entered as unanswered, the record is clean.

## After the last fix

47 runs on 7c720d3, with 428 faults and 105,918 batches, and 20 more on e3c0e70 just before. The load average was 7 to
260. The three losses above that are open showed again. No other run lost a batch or gave a wrong answer.

| Violation | Since |
|---|---|
| A majority's disks that were put back counted as lost, in four runs. | [Fixed](bug-mislaid-disks-that-are-put-back-count-as-lost.md) |
| After `change-job` on an idle cluster, look-ups of the latest epoch got `503` for 90 s. | [Open](bug-idle-cluster-answers-no-look-up-after-a-job-change.md) |
| Three lossy nodes of seven stopped announcements for over 90 s. | [Open](bug-lossy-minority-stalls-every-epoch.md) |
| Blobs were listed as unreadable for 0.3 s. | Five nodes of nine had failed, which is outside the promise. Nobody else has read that record. |

Two reproductions passed, but slowly: at load averages of 95 to 181, their one large epoch took 31 to 66 s. One of a
returning minority once took the leader to 989 MiB of its 1,024. The simulator ran 10,000 fresh seeds on 346df95, from
27010200, with no violation.
