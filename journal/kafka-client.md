# librdkafka in place of our own Kafka client

**The real machine.** Use librdkafka for TLS, SASL and transactions, and keep the exactly-once rules on top of it.

## The problem

Our own client had no TLS or SASL, and stopped at the first transaction. Few companies' brokers would have served it.

## What the rules need, and how they get it

The [rules](kafka.md) read any offset, and use topic ids and leader epochs. The `rdkafka` crate wraps none of that, so
one file calls librdkafka's C functions. We did not use a streaming consumer: its queue's limit in bytes counts only
values, and the rules would have had to be proved again. A fetch starts a partition at an offset, drains it, and stops
it. The tests of lost records, elections and restores passed unchanged.

| What librdkafka lacks | What we do |
|---|---|
| A fetch of ours is several requests, and an election may come between them | A fetch ends where the records' leader epoch changes. |
| It hides transactions' marks, so they look like compaction | A span records the gap after its last record, and a check reads through it. At a gap, the topic's `cleanup.policy` is read. |
| A connection that is never opened again, for witnesses | Its statistics say since when each connection is up. We first meant to use its count of connections, but that starts again when a broker rejoins. |
| Asking a follower for its end | Every broker that answers, the witness too, must list it as in sync. |
| The producer's time, under `LogAppendTime` | Old fingerprints of such records cannot be compared, so their leader epoch is. New ones have 40 bits, which tells them apart. |
| A limit on what it decompresses | Replies of 64 KiB, and no further request while one is unread. |
| gzip in several members | From reading its source: it drops the later members, silently if one ends between records. We define that function, and the linker takes ours. |
| Two Snappy streams in a batch | [We define those functions too](bugs/kafka-stops-at-two-snappy-streams.md). |

A partition's end is its high watermark, and not its last stable offset. So an open transaction holds up all partitions.
Otherwise a record behind it would be overtaken, and a ring announced that never existed.

Alerts use a Kafka transaction, since only that shuts out a paused copy. The position goes in a second topic: the last
alert may be older than the cluster's history, and a group's offsets expire.

Avro is turned into JSON, so that envelopes and Debezium's rules are written once. That costs 0.3 µs more than JSON.

## The build

OpenSSL, zlib and zstd are compiled from source, with librdkafka's own `configure`, so no library and no CMake is
needed. A cold release build on 32 cores went from 100 s to 116 s, and from 31 to 45 minutes of CPU. The second figures
include a few other changes, and the benchmark's producer.

## Speed

JSON, on a quiet machine of 32 cores, alternately with the old client. [journal/kafka-client.md](#a-backlog-on-32-cores)
has the method.

| Trial | Job | Old client, million a second | New |
|---|---|--:|--:|
| One reader; batches in CSV; the next round fetched and decoded while one is sent | 400M accounts, 6 workers, two replicas | 0.38, 0.44, 0.45 | 0.43, 0.44, 0.47 |
| Twelve readers, and one for our own topics; whole numbers in Arrow | 2,000 accounts, 16 workers, one replica | 0.73, 0.79, 0.84 | 1.69, 1.69 |

In the first trial that small cluster was a limit, and refused one batch for 9 s. But so was fetching, at 0.9 µs a
record. We had guessed 0.25. Twelve readers brought it to 0.38. Arrow raised a round from 80,000 records to 113,000, and
sending one took 31 and then 30 ms, though to different clusters. The two changes were not timed apart. A third run of
the second trial passed its limit of 130 s for all five encodings, where the others took 102, while its host kept its
CPUs waiting for 506 s.

Of JSON's 7.1 s, fetching took 4.8 and decoding 1.6, one after the other. Writing rounds and sending them took 4.4 s
beside those. So the queues are now topped up while a round is decoded, for which we predicted 2.2M a second. One run
gave 2.18M for JSON and 1.82M for Debezium's, though not alternately with the code before. The connector spends 1.8 µs
of CPU on a record, where the old one spent 0.8.

## A backlog on 32 cores

This is how fast a backlog of 12M records is applied, from the connector's start to the last announcement. The topic has
12 partitions and LZ4. One broker, the connector and three nodes share 32 cores. The links are among 2,000 accounts, so
that the job is not the limit. Each figure is from one run.

| Encoding | Million records a second | The connector's CPU for each, µs |
|---|--:|--:|
| JSON | 2.18 | 1.8 |
| Debezium's JSON | 1.82 | 3.9 |

```sh
acceptance/install && cargo build --release --bin tidewater --example fill_topic
export TIDEWATER_TOOLS=target/acceptance TIDEWATER_PROGRAM=target/release/tidewater
target/acceptance/venv/bin/python acceptance/bench_kafka.py --records 12000000
```

The connector took up to 510 MiB. It asks for 64 KiB of a partition at a time, since each reply is decompressed whole.
If the brokers are far away, raise `max.partition.fetch.bytes`.
