# A change wins unless it is shown to be a repeat

**The real machine.** Versions rise along each partition, so no position or time of a database can lose a row. Repeats
are left out by the connector, which then checks that they were repeats.

## The problem

[Release 0.6](debezium-versions.md) made a version out of a change's place in the database's log. An independent test
with a real Debezium lost rows in three ways, in plain use. Each came from a belief about a database: that an `lsn` does
not fall between two changes of a row, that a time is a commit's, and that a transaction is small. Our own test had
given each writer its own keys.

## Options

These were decided by what can go wrong. Only the last was built.

| Option | Why not |
|---|---|
| Mend the three beliefs | The next wrong one would lose rows in silence too. |
| The record's offset alone | Each crash of Debezium brings deleted links back for a while. |
| Debezium's own clock as the version | A truncation and its neighbours can share a millisecond, and a worker's clock can step back. |
| A count alone, and a stop at a truncation that later rows have passed | With `LogAppendTime`, a poll can fall between the two, so `truncate; insert` would sometimes stop the connector. |
| A source for each partition, with its own floors | The rows of release 0.6 are in one source, and keys move when partitions are added. |
| **A count along each partition, and a mark at its last change** | Chosen. |

## The rule

A partition's mark is the last change that it applied from one log. A change is left out if it is behind the mark in the
order of commits, and has no later time. Debezium repeats without gaps, so the mark's own change must then come again.
If a new change comes first, the connector stops, since it may have left out too much. So a wrong belief now ends in a
stop, or in an old row for a while, and not in a silent loss. The stop comes only with that partition's next new change.

Three things are left of the old design, and none can order two changes of one key:

- **The ruler.** A truncation has no key, so later rows can pass it in other partitions. Its floor must then lie between
  versions that have been sent. So a version's high bits are the highest place that its partition has had.
- **A snapshot's position,** which is its floor.
- **The horizon,** without which the cluster would keep each deleted key. It is a version that has been given.

The old code stays in `mirror/sixth`, since a restored cluster needs the old rounds' very batches. A connector of that
format goes on above its highest version, and its partitions' reaches become marks.

## What Debezium's source showed

- PostgreSQL's `sequence` begins with the commit before, which after a restart comes from the saved position. It can be
  stale or null, so two transactions can show the same one. `txId` tells them apart.
- SQL Server's `change_lsn` can fall within a transaction. A fall counts as a repeat only after a pause, or by
  `command_id`.
- A replica that applies transactions side by side can log GTIDs out of order. That is from what is known of MySQL, and
  was not run. A lower GTID counts as new if Debezium read it straight on.

## What is not solved

A blocking snapshot reads the table later than the place at which the stream paused, and the changes in between follow
it. To leave those out would take proof that the snapshot has them. A commit's time is none, since a commit that waits
for a replica is logged and not yet visible. So they go
[into one batch](bugs/rows-went-back-after-a-blocking-snapshot.md), if they fit.

Three cases were thought to have one topic that needs two results. Two have since been mended with more than the topic:
[a snapshot of under two rows](bugs/a-snapshot-of-under-two-rows-removed-none.md), and
[a repeat under one GTID](bugs/a-repeat-under-one-gtid-showed-old-rows.md).

The third is an insert, and then a snapshot without that row. If its commit still waits for a standby, the row must
stay. If it was deleted unseen, which is what snapshots are taken for, it must go.
`experiments/debezium-two-histories.py` runs both on PostgreSQL 15 and Debezium 3.7.1, with notifications, transaction
metadata and `xmin` turned on. The settings, the records and the notifications are the same but for their places and
times, and the tables differ. A stop there would stop every repair, and to spare the rows of the last seconds would keep
deleted ones, while a commit can wait for hours.

## What the real thing showed

`seeded_debezium.py` found a wrong guess at once. The first rule for PostgreSQL stopped at any delete of the key 0 whose
old row had another value. Without a schema, a column's default is such a value, so three of ten storms stopped at sound
events. The connector now asks whether any row has had such a key, and whether those values differ between deletes.

On an overloaded machine, with `LogAppendTime`, Debezium's producer let partitions drift ten seconds apart. In one storm
later changes and then a blocking snapshot passed a truncation, and the connector stopped. It is right to, since the
snapshot's rows and the late rows from before the truncation are then mixed. To go on it would have to keep the old
ruler, for changes that were read before the snapshot. That was not built. Working it out showed that a snapshot's row
which a truncation had passed was still linked, and that is mended. In another storm the checker itself was wrong: it
put a truncation in the order in which changes first came, and after a crash that is not the log's.

A live storm takes two minutes, four servers and a download, and so is not in CI. `test_kafka_storms.py` writes some
keys' records of three storms again.

Reading the rule again showed one more doubt. A snapshot of a replica that is behind the topic puts older rows back, and
the changes that would mend them are repeats. An independent test showed it with two MySQL servers. Now a MySQL snapshot
that lies before a mark in the files clears the marks. If it does not, the other server's offsets show the repeats, and
the connector stops. A PostgreSQL standby has its primary's places, but
[its snapshot shows that it is one](bugs/a-standbys-snapshot-left-its-older-rows.md). Release 0.6 kept the older rows in
both.

A storm on MySQL can stall with no fault of the connector. In one run of seed 3001, Debezium itself stopped with
`internal schema size 6, but row size 5`, after a blocking snapshot, a new column and a crash. Read its log first.

That killed five of ten storms on MySQL on a busy machine. So the storm now has Debezium catch up and save its position
before it adds a column there. Those twenty seeds also showed
[a bug of the connector's](bugs/a-blocking-snapshot-of-mysql-let-repeats-win.md). Of twenty fresh seeds after that, 19
passed. In the other Debezium died again, at a table whose schema it had lost.
