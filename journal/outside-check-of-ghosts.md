# An outside check of ghosts

**Measuring and testing.** In 28 runs with 197 faults on one machine, an independent test found no lost batch and no
wrong answer. It found a load that took nodes past their memory, which is now refused in time. The last six runs were on
the code of f13974cd.

## What was checked

Four runs were of the earlier audit, brought up to date for `muted` and `total`. It has timers, racing and malformed
batches, damaged disks, resizes, changes of build and restores.

Its graphs are small, so the other 24 runs had a new workload of up to 2.9M links. It mixes chains, grids, sparse and
dense graphs, and rings that cross 256 and 512 accounts. Hubs of 500 to 40,000 links come and go, and sums go below
zero. There were 97 bulk loads, early and late, which were taken back again. Most runs added sightings, unlinks, keyed
links, flags, ignored accounts and limits, and some had text ids with kinds. The model follows the documents, and solves
each epoch from nothing. It caught the one error that we planted in it.

The clusters had 1 to 64 workers, with one middle or several, on three to six nodes. They had one to three replicas, and
some had three zones. Nodes were killed, also all at once and in a recovery. They were paused, cut off and wiped.

| Promise | How it was checked | In all | In the last six runs |
|---|---|--:|--:|
| An acknowledged batch is kept, and each output is right | Each epoch's counts and digest equal the model's. | 4,510 epochs | 743 |
| Announcements come in order, after their close, and are never contradicted | Every node's stream agrees, also when it is read again. | 197 faults | 35 |
| Reads are exact as of their epoch, present or past | Look-ups with and without `assuming`, members, links, paths, evidence, rings, hubs, alerts, feeds and exports | 39,337 reads | 7,477 |
| Folders of release 63785029 convert whole | By `upgrade`, `upgrade --rolling` and `node --upgrade`, with nodes killed meanwhile | 6 runs | 1 |
| Stalled epochs are announced within 30 s | From a fault or its end | 29.6 s at worst | 11.7 s |

The machine was shared, and often had several times more work than cores. The slowest recovery was of six nodes that
were confined to six busy cores.

## What was found

**A first load of many merchants took nodes past their budget.** Three nodes of 1,536 MiB with 96 workers were filled
until they refused, and then one was killed. [The bug](bugs/a-first-load-of-many-merchants-outgrows-the-forecast.md) is
partly fixed. Cells are the links taken and the highest peak in MiB, in single runs.

| Merchants | Release 63785029 | Ghosts, at first | With the new price |
|--:|--:|--:|--:|
| 14,000 | 6.2M, 937 | 10.4M, 2,370 | 2.4M, 1,309 |
| 35,000 | | 6.05M, 2,302 | 2.55M, 946 |

So these nodes now take under half of the links that the release took. The same case peaked at 978 MiB for the fix's
author, so runs differ widely. After such a load, the nodes took 50,000 removals and refused more, where the release
took 700,000 in each epoch. Pairs, chains, random graphs, and merchants on 12 workers stayed under two thirds of the
budget.

**A conversion can run twice.** All nodes were restarted with the new build, and one came late. The other two converted
and replayed, and passed the trial. The leader rebalanced the workers 0.6 s later, before any announcement or
checkpoint, so all was done again. The outage was 20.6 s, of which that was half. We saw this once, and it is
[now fixed](bugs/a-conversion-ran-twice.md). From the code, the move passed for cheap, since the leader had no costs of
the epochs before its restart. One closed epoch also counts as no backlog.

Two runs ended early, and their answers until then were right:

- A wiped node was still not ready after 120 s, because its replica was catching up. The other replica went on
  announcing. Loads of 1.5M links kept coming, and every node was short of CPU.
- With `keep` at 0, our readers heard nothing after epoch 659, though the cluster announced every closed epoch. They
  could begin again at epoch 0, and did not handle `410`. We mended that, but the next run was too short to confirm the
  cause.

## What was not checked

This says nothing of speed, or of recovery at scale. No tree reached its limit of four million vertices and links, and
no run had over 700 epochs. No power was cut, no disk filled and no text ids collided. The converted graphs had under
half a million links, and their memory was not measured. The runs that filled memory sent only `links`.

## The second reading of changed tests

No fault test's limit, timing or seed was changed merely to pass. The tests of the deleted segments were not read.

| Test | Change | Verdict |
|---|---|---|
| `no_epoch_is_held_back_late_in_a_full_save_of_over_a_minute` | Its machines are six times as slow, not five. | As strict. With five, ghosts take 281 ms at the median and 331 at worst, within the same bounds. But the checkpoint is then at most 54 epochs old, where the test needs 60. |
| `known_bug_machines_that_are_busy_with_packets_…` | The same | As strict. The bug stays open, and the old setting is now a test that must pass. |
| `a_pause_that_holds_each_epoch_until_its_close_is_caught` | It has full saves, and a run with nothing planted. | As strict, since that run is itself a guard |
| The bounds in `lockstep.rs` | They are counted again. | None is higher than it was for segments. |
| `a_slow_replica_is_left_alone_…` | Its target is 1 s, not 50 ms. | **It promises less, by design.** With the old target the replica is now moved, which a new story checks. |
| The floors in the fraud tests' `reserves.rs` and `lapses.rs` | They fall with the prices, by up to 3.3 times. | **Weaker.** They repeat the prices, so only the reproductions that measure memory guard those. |
| `hops.rs` | A chain may take five hops more than an empty epoch. The test of one hop is deleted. | **Weaker,** since nothing here bounds the empty epoch. The lockstep tests bound a whole one. |
| `an_overdue_checkpoint_delays_a_close_only_if_…` | It is deleted with its rule. | Haste, which replaces the rule, has no unit test. |
| The chain's length in the cluster's `increments.rs` | The bound follows the target, and a save's size is bounded too. | **Weaker** for the higher targets, by design |
| `steady_input_is_never_refused_…` | It no longer expects over 33 unsaved chores, and forbids them. | Stricter |
| Two tests of expired history | Their `keep_bytes` is lower. | As strict. Each must still see epochs expire. |
| The rings job's random tests and increments | They have the new limits, and more rollbacks. | As strict. Four saved seeds had been deleted, and are restored. |
