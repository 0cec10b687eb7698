# Versions for Debezium's rows

**The real machine.** A row's version is its place in the database's log, so the cluster ignores a repeat without
anybody recognizing it. That was release 0.6. It lost rows, and [was replaced](a-change-wins.md).

## The problem

The connector added and took back signed links, so it had to know which events were repeats, and needed every old row.
That took a memory of recent events, and three promises about settings. A snapshot that had expired left sums of -1, a
parallel one counted twice, a second one stopped the connector for good, and a moved sighting kept both pairs.

With keyed rows the greatest version of a key wins. The question is what the version is. Two mistakes are possible, and
they are not alike. A repeat that is taken for new shows an old row until the rest of the repeat follows. A new change
that is taken for old is lost for good.

## Options

These were decided by what can go wrong. Only the last was built.

| Option | Why not |
|---|---|
| The record's offset | It ends at the right table, but each repeat brings deleted links back for a while. It is what flattened events get, since they have nothing else. |
| The time of the commit | A clock that steps back loses changes. |
| The place in the log | A restored server, or another one, begins lower, and all its changes lose. A transaction that is open during a snapshot has lower places than the snapshot. |
| Leave out events behind a high mark, and count the rest | PostgreSQL's transactions overlap, so places do not rise in the topic. A wrong mark loses any key's change, where a wrong version needs two changes of one key. |
| An era that rises at each snapshot, then the place | A repeat from before the snapshot gets the new era, and wins. |
| A snapshot's row above everything so far | Partitions are read only roughly in order. The row of a slow partition then beats its own later change. |
| **The place, with eras for logs and barriers for snapshots** | Chosen. `versions.rs` has the rule. |

## What real events showed

Debezium 3.7.1 was run on PostgreSQL 15 and MySQL 8.4.

- The rows of one snapshot mostly share `lsn` and `txId`, or `file` and `pos`. Their `source.ts_ms` differs between the
  threads of a parallel one, so it cannot name a snapshot. The only row of a table is marked `last`, and not `first`.
- A blocking snapshot looks like any other, so a filter on it cannot be seen. It had to join the operator's word. The
  harm is repaired by a whole snapshot.
- A row of an incremental snapshot has no `lsn`, and nothing marks that snapshot's start or end.
- A truncation has no key, and goes to any partition. So its floor must be a place in the log, and not in the topic.
- `ExtractNewRecordState` drops truncations.

## Wrong guesses

The first version took a snapshot's place for its name. But in a parallel blocking snapshot of MySQL, one thread's rows
had the stream's place. The floor at the last row then removed them: 310 of 1,517 links, in `real_debezium.py`. Now all
rows since the last finished snapshot count as one, unless an earlier `first` row or an earlier time shows otherwise.

The model in `versions/tests.rs` delivers three partitions in any order. It showed that a change can pass a whole small
snapshot, in a partition that has none of its rows, and that the snapshot's floor then removed it. Such a snapshot now
sends no floor. It takes partitions that arrive out of the order of their timestamps.

Counting a transaction's events would order them under one GTID. But a producer's retry raises the count, and after a
crash the rest of that transaction would then lose.
[Offsets in one server's files](bugs/a-repeat-under-one-gtid-showed-old-rows.md) order them instead.

## The cost

An event took 9.5 µs of the connector's CPU with keys, and 14 without. Those are single runs of 200,000 inserts, in a
build with assertions, on a very busy machine, with the connector's start. Each round holds two copies of about 100
bytes for each partition.

## Running connectors

[Moving a connector to keys](moving-a-connector-to-keys.md) has its own entry.
