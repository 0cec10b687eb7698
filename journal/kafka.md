# Exactly once from Kafka, with a log of intentions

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

`rskafka` has no idempotent producer, so a write of ours can land twice, and an old connector may still be running.
One rule handles both: a round names the offset at which it expects to land, and counts only if it does.

The cluster forgets batch ids after a few hundred epochs, and then answers `410` with outcome `unknown`. For most
clients that is a dead end. Here it is an answer: the connector sends in order, one batch at a time, so a forgotten
sequence at or above ours proves that ours was applied.

We chose `rskafka` over `rdkafka` so that building Tidewater needs no C++ compiler. The price is that it cannot filter
aborted transactions, so the connector refuses topics whose offsets have gaps. It reads on to the end of a partition
before it applies anything, because the gap that gives a transaction away comes only after its records.

## Tests

`acceptance/test_kafka.py` runs a real broker. One test kills one of two competing connectors twenty times, and a node
once, while 12,000 records arrive; the ring's size shows that none is missing, and the announcements' counts that none
came twice. Others plant a round that was never sent, and restart after the cluster has forgotten the last batch.

We checked that these tests can fail. Treating every write to the log as a success, trusting a misplaced round, and
stopping at `410` were each caught by the test meant for it.
