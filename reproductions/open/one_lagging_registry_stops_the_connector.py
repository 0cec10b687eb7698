#!/usr/bin/env python3
# Runs only when named.
"""The connector exits, and offers to drop a valid record, if the first of two registries answers 404.

That is a replica which lags, or a proxy whose registry is restarting. The second has the schema, and is never asked.

With --control, the first answers 503.
"""

import json

from harness import verdict
from kafka_harness import CONTROL, Cluster, Registry, Topic, avro, record, running_broker

LINK = record("Link", **{"from": "long", "to": "long", "delta": "int"})

with running_broker() as broker, Cluster(every="200ms") as cluster:
    first, second = Registry({}), Registry({"/schemas/ids/1": {"schema": json.dumps(LINK)}})
    first.is_down, topic = CONTROL, Topic(broker, cluster, "links")
    topic.write([avro(1, 7, 9, 1)])
    topic.connect("--schema-registry", f"{first.url},{second.url}")
    stop, links = topic.drain(), cluster.export("links")
verdict(links == [("7", "9", "1")] and not stop, f"links: {links}; stop: {stop}")
