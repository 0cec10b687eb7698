#!/usr/bin/env python3
# Runs only when named.
"""K2: an event that Debezium writes twice counts twice, and so does a second snapshot.

Debezium delivers at least once. After its own crash it repeats the events since its last saved position, and if
it crashes during a snapshot it takes that again. One topic gets a repeated insert, with the same position in the
database's log, and another a repeated snapshot. Then each row is deleted. Both tables are empty, and both links stay.

With --control, each event is written once.
"""

from harness import verdict
from kafka_harness import CONTROL, Cluster, Topic, change, running_broker

TIMES = 1 if CONTROL else 2

with running_broker() as broker, Cluster() as cluster:
    first, second = {"id": 1, "from": 1, "to": 2}, {"id": 1, "from": 3, "to": 4}
    cases = {
        "repeat": (first, [change("c", after=first)] * TIMES),
        "snapshot": (second, [change("r", after=second, snapshot="last") for _ in range(TIMES)]),
    }
    stale = []
    for name, (row, events) in cases.items():
        topic = Topic(broker, cluster, name)
        topic.write([*events, change("d", before=row), None])
        topic.connect()
        has_stopped = topic.drain() and not CONTROL
        if not has_stopped and any(it[0] == str(row["from"]) for it in cluster.export("links")):
            stale.append(name)

verdict(not stale, f"deleted rows that stay linked, with no stop: {len(stale)} of 2 {stale}")
