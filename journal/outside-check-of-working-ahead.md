# An outside check of working ahead, early announcements and the new checkpoints

**Measuring and testing.** In 30 runs with 314 faults on one machine, an independent test found no lost batch and no
wrong answer. The last six runs were on 07e7d74d, with two fresh seeds. Its model follows the documents alone.

## What was checked

Each run had three or six nodes in three zones, one to three replicas, and text ids with kinds. A third of the runs
never had a row of `links`, so that lapses went ahead of the close. A third had manual epochs with uneven times, and got
their first sums late. The rest mixed all eight inputs on a timer. Sightings were renewed just before and just after
they lapsed, among unlinks, flags, ignored accounts and limits. Two pairs of ids had the same first 60 bits of SHA-256,
and kept coming and going.

Nodes were killed, also all at once, at an announcement and during a recovery. Zones were paused, lost and wiped, and
disks were put back. At the end, a backup and the archive were restored, read at past epochs and given more input.

| Promise | How it was checked | On 07e7d74d |
|---|---|---|
| An acknowledged batch is kept, and a refused one leaves no trace | Each epoch's counts of batches and rows equal the record's. | 1,990 epochs |
| No announcement is early, and no guess, fault or colliding id changes an output | The digest equals that of a model which solves each epoch from nothing. | 1,990 epochs |
| Announcements come in order, and are never contradicted | Every node's stream, and one that moves between nodes, agree and have no gap. | 80 faults |
| Whoever has heard of an epoch can read it on any node | Three reads went to random nodes as each was first heard of. None may get `404` or an older latest epoch. | All 2,892 between faults got `200`. |
| Reads are exact as of their epoch | Look-ups with and without `assuming`, members, links, evidence, paths, hubs, flagged rings, alerts, feeds and exports | 22,617 reads |
| History outlasts a restore | The same reads, in the restored clusters | 1,593 of those |
| Stalled epochs are announced within 30 s | From the end of each fault, and with a zone still down | 3.4 s at worst |

The other runs were on builds from 49d1d19b on, six of them with 10 or 25 times the rows. The check caught three errors
that we planted in its model: a lapse a millisecond late, a wrong order of colliding ids, and a missing batch.

Three more checks passed:

- **An earlier audit,** brought up to date for `muted` and `total`, ran twice with 17 faults, before the last commits.
  It adds partitions, heavy backlogs, changes of build and numeric ids.
- **The limit on time.** Three nodes of 512 MiB took about 650,000 text sightings, refused more, and were killed. Two
  came back after all had lapsed. In three runs the time caught up in steps within 19 s, and every digest was exact for
  its `closed_at`. No node passed 362 MiB.
- **[Going live](../docs/going-live.md),** with 18,500 payments of our own and a real broker. The connector and
  `alerts --post` were killed again and again, and the receiver failed now and then. The sightings were exact, and every
  alert arrived in order with its evidence. About 25 bad requests, options and records each got a clear error.

## What was found

Neither of these breaks a promise.

- Of over 10,000 reads between faults, four got `503`. We recorded the reason for three: the workers moved in the middle
  of the look-up, a few seconds after a recovery.
- `assuming` takes an id such as `device:null`, which every input refuses as a missing value. It can join only the links
  of that request.

## What was not checked

The graphs of the 30 runs had under 200,000 links, so this says nothing of speed, or of recovery at scale. The file of
cold state held at most 7 MiB, and its disk never filled or failed. No power was cut, no snapshot resumed and no earlier
release upgraded. We did not confirm that any run was far enough behind to be cut within its backlog.

## The second reading of changed tests

| Test | Change | Verdict |
|---|---|---|
| The simulator's replacement of disks | Once another build becomes current during a replacement, no bystander has to stay ready until it ends. | **Slightly weaker.** The old check was wrong for nodes of the old build, but the new one excuses every node, for any reason. All must still be ready by the deadline, and other replacements are checked as before. It should excuse only the old build. Its author then narrowed it to nodes that name the wrong build or have restarted. |
| `a_lapse_takes_full_nodes_past_their_memory.py` | It closes at each limit that the cluster names, and has one more case. | As strict about memory. It follows a documented change, and does not bound how long the steps take. |
| `no_epoch_is_held_back_late_in_a_full_save_of_over_a_minute` | A draft loosened two bounds. | We objected, and it is unchanged. |
| `known_bug_machines_that_are_busy_with_packets_…` | The fault comes after 60 epochs, not 50. | The bound is the same. It only shows an open bug, which its author saw at 50 too. |
| `every_promise_holds_while_two_builds_run_side_by_side` | It searches further seeds for a rollout back. | As strict, since every seed is still checked. |
| `seeds_that_once_trimmed_their_input_late_…` | It has one more seed. | As strict, but only that seed may still trim late. |
| The simulator's comparison of announcements | It leaves out `open_epoch`. | As strict in all that a client is told |
| The planted bug `extra-commit-round` | It delays only the announcement. | As strict for what it guards |
| `a_link_that_took_a_search_…` in `hops.rs` | It is deleted. | Its twin in `solve/tests.rs` watches for the search itself. The twin now sets `doubted: 0`, to get a search at all. |
| The tests of blocks' logs and of increments | They follow the new encoding and the new rule for images. | The stored block of format 15 is still compared byte for byte. |
| The guards on latency and bytes | Their bounds are lower. | Stricter |
| The console's and look-ups' tests | They follow new selectors, sentences and the column `muted`. | No fault test is weaker. |
| 4ebe5d7f | A guard bounds the median again, and an archive's test restores without waiting for a second backup. | Stricter |
| f162f4b0, 42a3bd3f and 8f28f584 | They count two new routes, allow the id `TRUE`, and scrape one node in each zone. A test of Kafka after a restore names its token `admin-2`. | As strict. That token still has other rights, but shares its owner, so the test no longer covers another owner after a restore. |

## After the last fixes

A second independent test ran the same check on 3e779817, which lacks `experiments/catching-up.patch`, with the fresh
seed 13271013. In 42 faults, 935 digests and 14,372 reads it found no violation, and the slowest recovery took 7.1 s.

It found the new check of late trims stricter, though any wait now counts as late. It found the narrowed check of
replaced disks still slightly weaker than the first: after a change of build, a node that has restarted is excused for
any reason until that replacement ends.
