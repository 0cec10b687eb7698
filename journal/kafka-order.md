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
