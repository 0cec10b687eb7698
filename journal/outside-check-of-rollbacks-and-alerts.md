# An outside check of rollbacks, the new inputs, alerts, backups and Kafka

**Measuring and testing.** In 33 runs with 398 faults, no acknowledged batch was lost, and no digest or ring was wrong.
The check found three bugs, which are now fixed. One of them lost alerts on their way to Kafka. The check used only the
documents and the program, without the source. Its last runs were on dd19842b.

## What was found

| Finding at edceead9 | Outcome |
|---|---|
| After `form --from`, the Kafka connector skipped the alerts of epochs that closed before its writer began, and wrote no `gap`. One run lost 145 of 234. | Fixed at d37e8717 |
| Python's `alerts`, `lookup` and `links` raised `ArrowInvalid` on a page of about 1 MB or more, with pyarrow 27. | Fixed at d37e8717 |
| A new cluster on a timer could announce its first epochs with a null `closed_at`. | The first fix still failed 10 tries of 10. Fixed at dd19842b, which passed all 10. |
| With 300 MiB disks, three nodes refused all input once the checkpoint reached 83 MB. | A known issue at that commit. At 9c333a81, 320 MiB disks went on to 145 MB. |

At 9c333a81, two nodes of three on 250 MiB disks refused input until the run gave up after 180 s. That is the known
issue of a bare majority with no room, and it was not tried again. Apart from the two stalls and the mistakes below, the
slowest recovery took 24.5 s at a load average of 78 on 32 cores. Runs shared six or eight of those cores. At loads of
140 to 200, a node of a new cluster of 50, with two replicas and 300 ms epochs, served at once but was unready for 84 s.

## The runs

| Commit | Runs | Faults |
|---|--:|--:|
| edceead9 | 18 | 249 |
| 9c333a81 | 7 | 90 |
| d37e8717 | 5 | 52 |
| dd19842b | 3 | 7 |

Nodes were killed, frozen, stopped, cut off, wiped, damaged, added and removed. Leaders were killed as they handed over.
The S3 server, the Kafka broker and two copies of the connector were killed too. Seven runs had 50 or 51 nodes.

Clients sent all six inputs, and their digests, reads, exports and alerts were compared with a model written from the
documents. Text ids included pairs whose codes collide. Restored clusters were read, and then sent the old cluster's
next epochs. Other runs sent up to 19M rows of loads, hubs, floods and chains among up to 1.2M accounts, checked with
SciPy. Every new check of a record caught an error planted in that record.

Separate scripts covered 51,001 alerts in one epoch, the limit on evidence, damaged and expired archives, exports read
back by `load`, and Kafka and `load` after a restore. No errors were planted for those.

## Mistakes of the check

No second reader has checked these corrections.

- A producer waited 40 s for a frozen node, which made two recoveries take 43 and 50 s. It now watches `/servingz`.
- One run killed the leader of a cluster that had shrunk to two nodes, and stalled. That fault now needs three.
- The older verifier did not expect `"until": null` on links. It now requires it.
- One run ended early on an error in the recorder.

## What was not checked

- **A wrong guess above 48 nodes.** Leaders were cut off together with replicas, but no log showed a guess taken back.
- How much a recovery fetches, and whether a given one rolled back. Only answers and times were compared.
- Kafka's TLS, SASL, Avro, lag offsets and several brokers. The new features were not run with TLS.
- Power loss, skewed clocks, gaps in an archive, upgrades, `422 search-limit`, collections and other jobs.
- Speed, and anything near the target's size.
