#!/usr/bin/env python3
"""Two rows of a table count as one if Debezium leaves the primary key out of the value.

With `column.include.list=payer,payee`, the primary key is only in the record's key, which the connector does not hash.
Rows of a snapshot, or of one COPY, share their place in PostgreSQL's log. So the second payment of a pair is dropped
as a repeat, and deleting either payment removes the link. The events are as Debezium 3.1.1 writes them.

With --control, the value has the `id` too.
"""

from harness import verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker


def write(topic: Topic, op: str, key: int, snapshot: str, lsn: int) -> None:
    row = {"from": 1, "to": 2} | ({"id": key} if CONTROL else {})
    source = {"connector": "postgresql", "table": "payments", "snapshot": snapshot, "txId": lsn, "lsn": lsn}
    before, after = (row, None) if op == "d" else (None, row)
    topic.write([{"before": before, "after": after, "source": source, "op": op}], key=b'{"id":%d}' % key)


with running_broker() as broker, Cluster() as cluster:
    topic = Topic(broker, cluster, "payments")
    write(topic, "r", 1, "first", 100)
    write(topic, "r", 2, "last", 100)
    write(topic, "d", 1, "false", 200)
    topic.connect("--debezium-set-up", "--no-keys")
    stop = topic.drain()
    found = cluster.export("links")

verdict(found == [("1", "2", "1")], f"the table has one payment left, and the links are {found}; stop: {stop}")
