#!/usr/bin/env python3
"""A connector that restarts within a bulk insert stops for good, once its topic's oldest event has expired.

One old event has expired, as happens to any topic after a week. After a restart, the connector then takes everything
up to the latest event for forgotten, though it has just read those back. The rows of one statement share a place in
the log, so the next row "may repeat one which has expired". The only way on, --set-aside-before, drops real rows.

With --control, the old event has not expired.
"""

import kafka
from harness import verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker


def event(time: int, position: int, row: int) -> dict[str, object]:
    source = {"connector": "mysql", "ts_ms": time, "file": "binlog.000001", "pos": position, "row": row}
    return {"before": None, "after": {"from": position, "to": row + 1}, "source": source, "op": "c"}


def write(topic: Topic, events: list[dict[str, object]]) -> None:
    for it in events:
        topic.write([it], key=str(it["after"]).encode())


with running_broker() as broker, Cluster(every="200ms") as cluster:
    topic = Topic(broker, cluster, "payments")
    write(topic, [event(1000, 1000, 0), event(2000, 2000, 0)])
    topic.connect("--debezium-set-up", "--no-keys")
    topic.drain()
    topic.disconnect()
    if not CONTROL:
        with broker.admin() as admin:
            admin.delete_records({kafka.TopicPartition(topic.name, 0): 1})
    rows = [event(9000, 9000, it) for it in range(10)]
    topic.connect("--debezium-set-up", "--no-keys")
    write(topic, rows[:5])
    topic.drain()
    topic.disconnect()
    write(topic, rows[5:])
    topic.connect("--debezium-set-up", "--no-keys")
    stop = topic.drain()
    cluster.settle()
    count = len(cluster.export("links"))

verdict(count == 12 and not stop, f"{count} of 12 rows were applied; stop: {stop}")
