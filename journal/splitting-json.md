# Splitting JSON objects

**Clients and operators.** One short scanner finds an object's members for `load`, HTTP and the connector, and leaves
whatever is unusual to the library. That wins back what the new checks cost.

## The problem

[The fixes after 0.6](what-the-fixes-cost.md) made a load of JSON with other fields about 35% dearer, and a keyed Kafka
event 22%. The checks themselves were a small part of either profile. They had the library split more objects, and
asked for more fields by name. Splitting was 44% of a load, since the library reads each name and value that it leaves
as text through several layers. Looking names up was a further fifth.

## The options

| Option | Verdict |
|---|---|
| `serde_json` alone, with the changes below | It takes 181 ns to split a link of 91 bytes, and 943 for a Debezium event of 479. |
| `sonic-rs` 0.5, by its iterator over an object | 242 and 674 ns, built for any x86-64 as our releases are. |
| Read each object once, and pass it down | Argued only. It would not help a load, and touches every check of a Debezium event. |
| **A scanner that only ever says yes** | 92 and 369 ns. Built, in [150 lines](../crates/server/src/rows/members.rs). A seeded test holds it to `serde_json` on 100,000 damaged objects. |

With the scanner switched off and on in one build, the load below took 4.4, 4.3 and 5.9 s against 3.0, 3.2 and 3.2. A
keyed event took 12.9, 9.4 and 11.4 µs against 10.9, 8.3 and 8.8. So it gains over a quarter of a load by itself, and 11
to 22% of the connector.

Three smaller changes came with it. The connector finds a field by a tag of its name, and most names that it asks for
are absent. Each thread remembers the roles of names, which the connector used to work out for every record. And a row
that is only checked is no longer encoded into a new vector.

## The gain

Cells are CPU, on four cores of a very busy machine, with the programs run in turn. The last two builds are `quick`,
and the others are releases. The load has 2M links with two other fields. The connector's rows are from
`acceptance/bench_kafka.py`, with 2M records, or 500,000 of `keyed`.

| | 0.5 | 0.6 | With the fixes | Now |
|---|--:|--:|--:|--:|
| The load, s | | 3.6, 3.6, 3.6 | 5.5, 4.5, 4.5 | 4.0, 2.9, 2.9 |
| `json`, µs a record | 1.8, 1.8 | 2.0, 2.0 | 1.8, 2.0 | 1.4, 1.6 |
| `debezium` | 5.4, 5.2 | 5.1, 5.3 | 5.8, 5.5 | 3.7, 3.6 |
| `keyed` | | 8.1, 7.1 | 10.0, 9.7 | 7.2, 6.7 |

**Debezium's records had not halved between 0.5 and 0.6.** Both take the same CPU. We did not run the release that gave
the [earlier figure](timing-0.6.md) of 1.8M a second.

We first kept an object's fields in place, as a small vector of 16. Moving those 800 bytes from function to function was
then 13% of the connector, and `debezium` took 5.2 µs against 6.9. They are now on the heap.
