# Reading Kafka's partitions in step

**The real machine.** Hold a record for one more poll and merge by timestamp, so that every batch ends at a state that
the topic was in.

## The problem

An epoch can close after any batch, and batches took an equal share of each partition, so
[rings were announced that never existed](bugs/kafka-announces-rings-that-never-existed.md).

## Options

These were decided by what can go wrong. Only the last was built.

| Option | Why not |
|---|---|
| Merge what each fetch gives, by timestamp | A partition that was fetched first, or just added, may get an earlier record before the others are fetched. |
| Wait until every partition has passed a time | A quiet partition stops the rest. |
| Treat a quiet partition as being at the connector's own time, less a margin | It needs that clock to be right as well. One timestamp in the future stops its partition until then. |
| Put everything up to the partitions' ends in one epoch | Epochs close on the cluster's timer, and a backlog does not fit in a batch. |
| **Hold each record for one more poll, and merge by timestamp** | Chosen. |

Whatever was acknowledged before a record was made is there in the poll after the one that finds the record. So that
poll bounds what the record must wait for, in both directions: nothing unseen can precede it, and nothing found later
can. The second half is what frees a record with a timestamp in the future.

Two records of one millisecond may be in either order, so they go into one batch. A producer that gives every record the
same timestamp would then never be read, so after four polls ties are split.

Before, a backlog was fetched a queue at a time. Now a queue is topped up before it is empty, since its last millisecond
must wait for the next fetch.

## How far an epoch has read

| Option | Why not |
|---|---|
| The offsets at the time of publishing | False whenever a batch is acknowledged between the close and the announcement. |
| Remember each acknowledgement's epoch in memory | Knows nothing after a restart, or of another copy's batches. |
| Ask the cluster whether the last batch is applied | The question is a `PUT`, which waits while input is refused, and its answer has no epoch. |
| **Each round records the epoch of the batch before it** | Chosen. The publisher follows the progress log, and says `null` where that cannot tell. |

## Checks and cost

One producer wrote for 25 s, waiting for each acknowledgement, to partitions chosen unevenly. The connector of edfac79
ran first, and then two new copies, one of which was killed every 3 s. Epochs closed every 200 ms. Each announcement's
`offsets` were compared with the cluster's count of changes, and with the order of writing.

| Partitions | Records | Published | Without offsets | Wrong, or not a prefix of what was written |
|--:|--:|--:|--:|--:|
| 3 | 9,032 | 226 | 0 | 0 |
| 24 | 12,644 | 229 | 1 | 0 |

A backlog of 400,000 JSON records was read by edfac79 and by this connector in turn, three times each, on four cores of
a busy machine. The new build had no LTO. Its time includes the new reading of JSON, which was not measured apart from
the merge.

| Partitions | Seconds before | After | The connector's CPU seconds before | After |
|--:|--:|--:|--:|--:|
| 1 | 0.9 to 1.1 | 1.1 to 1.2 | 0.22 to 0.27 | 0.42 to 0.48 |
| 12 | 0.7 to 1.1 | 0.8 to 1.1 | 0.23 to 0.41 | 0.44 to 0.64 |
| 200 | 0.9 to 1.0 | 1.0 to 1.1 | 0.29 to 0.31 | 0.48 to 0.51 |
