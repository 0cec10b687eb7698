#!/usr/bin/env python3
# Runs only when named.
"""A backlog of Debezium events leaves `flags` and `ignored` true, though the table says false.

A table flags account 7, and an update clears the flag a day later. Another table ignores account 2, which
joins 1 and 3, and an update undoes that a day later. A connector reads each topic from its earliest record,
as it does at its first start, after an outage and after a restore. Both events go into one batch, and within
an epoch `true` wins. So account 7 stays a known fraudster, and the ring 1, 2, 3 is never found.

With --control, the connectors read the same events as they are written, an epoch apart.
"""

import time

from harness import csv, verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker

DAY = 86_400_000

with running_broker() as broker, Cluster() as cluster:
    cluster.put(csv([(1, 2, 1), (2, 3, 1), (7, 8, 1)]))
    now, stops = int(time.time() * 1000), []
    for name, account in ("flags", 7), ("ignored", 2):
        topic = Topic(broker, cluster, name)
        old, new = ({"account": account, "value": it} for it in (True, False))
        topic.write([{"op": "c", "before": None, "after": old}], timestamp_ms=now - 2 * DAY)
        if CONTROL:
            topic.connect("--input", name)
            topic.drain()
        topic.write([{"op": "u", "before": old, "after": new}], timestamp_ms=now - DAY)
        if not CONTROL:
            topic.connect("--input", name)
        stops.append(topic.drain())
    flags, ignored, rings = map(cluster.export, ["flags", "ignored", "rings"])

verdict(
    all(stops) or not flags and not ignored,
    f"both tables say false; in force: flags {flags}, ignored {ignored}; 3 is in the ring of 1: {('3', '1') in rings}",
)
