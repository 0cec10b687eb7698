# Exactly once from Kafka, with a log of intentions

**The real machine.** Write down a batch's offsets before sending it, to apply each record exactly once.

The connector writes down which offsets make up a batch before it sends the batch, and that log doubles as a lock.

## The problem

Links are sums of deltas, so a record that is applied twice gives a wrong answer for ever. The cluster applies a batch
id at most once, which is enough only if an id means the same records before and after a crash. The obvious id, a
partition and its first offset, does not: after a restart, the same fetch returns more records than it did.

## Options

None of these was measured; they were decided by what can go wrong.

| Option | Why not |
|---|---|
| Commit offsets to a consumer group after each acknowledgement | A crash between the two repeats the batch with a different end. The cluster would refuse it, and nobody could say where the first one ended. |
| Cut batches at fixed offsets | A quiet topic would wait for ever to fill one. |
| A batch for each record | A ledger entry for each row. |
| Keep the intention in a local file | Lost with the connector's machine, and no guard against two connectors. |
| **Keep the intention in a Kafka topic** | Chosen. It costs one more write to Kafka for each round. |

A write of ours can land twice, and an old connector may still be running. One rule handles both: a round names the
round that it follows, and counts only if it is the first to do so. The first rule, that a round counts only at the
offset that it expected, [let connectors starve one another](bugs/kafka-connectors-block-each-other.md).

## The cluster as the witness

The first design trusted the log, took a batch's id from its round's offset, and read `410` as "applied". But Kafka can
lose a log's end, brokers can be replaced, and a cluster can be restored. Only the cluster knows what it has applied, so
the connector now asks it, by sending an id to an epoch that is never open: the ledger looks an id up before it looks at
the epoch. Batches are numbered without gaps, so two questions place the log exactly.

| Option | Why not |
|---|---|
| A random id for each log, in the producer's name | A log that was deleted would then apply the whole topic again, unnoticed. |
| One producer name | The cluster keeps only the highest forgotten id, so a batch sent to a restored cluster would soon hide the hole before it. Two names take turns. |
| Several batches to a round | The second would hide a hole in the same way. |
| Stop at every `410` | Any kill under load, and five minutes down, would need a new cluster. |

A `410` [says whether the id was applied with the same rows](bugs/kafka-cannot-tell-whose-forgotten-batch-it-is.md), so
a connector that comes back late need not guess.

## The client

We first used `rskafka`, so that building Tidewater needs no C++ compiler. It
[could not decode a null header](bugs/kafka-stops-for-good-at-null-header.md), had no time limits, and hid topic ids,
leader epochs and topic settings. The connector then made its six requests itself, with the messages of
`kafka-protocol`, and now [uses librdkafka](kafka-client.md).

## Tests

`acceptance/test_kafka.py` runs a real broker. One test kills one of two competing connectors twenty times, and a node
once, while 12,000 records arrive; the ring's size shows that none is missing, and the announcements' counts that none
came twice. Others leave a round unsent, cut the broker's power, salvage the cluster, and restart after the cluster has
forgotten the last batch.

## The rules in full

The cluster applies a batch id at most once. So before the connector sends a batch, it writes the batch's number and
offsets to `NAME.progress`. Such a record is a *round*. After a crash it reads the last round, fetches the same offsets
and sends the same batch again.

The topic, the progress and the cluster can each lose data or be replaced, so the connector checks each against the
others. A round holds the topic's id and a fingerprint of each partition's last record. Batches are numbered without
gaps, and the cluster takes each only if it has the one before. At a start it is also asked about the one after. The
connector skips nothing that it cannot prove was applied, and sends nothing under a new id that may have been.
[The journal](kafka.md) has the reasoning.

A round also holds the latest [`Tidewater-Membership`](../docs/api.md#stay-with-one-cluster) that was heard of, which so
outlives a restart.

A broker that is down, or silent for ten seconds, is waited out on new connections, with a line on standard error. Only
at its start does the connector give up, if a login or a certificate is refused, or no broker answers for 30 seconds.
