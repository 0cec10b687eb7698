#!/usr/bin/env python3
# Runs only when named.
"""The connector does not wait out a broker that is down, if one of its own topics has no leader meanwhile.

Of two brokers, the second has the only replica of NAME.progress. It is killed, and started again 45 s later, with
all its data. Meanwhile the first broker says that the partition has no leader. After 10 s of that the connector
exits, saying that there is no such topic, so a record that is written after the outage is never applied.

With --control, the second broker has the topic of changes instead, and the connector waits.
"""

import time

import kafka
from harness import verdict, within
from kafka_harness import CONTROL, Cluster, Topic, running_broker, second_broker, silenced

with running_broker() as first, Cluster() as cluster:
    second = second_broker(first)
    topic = Topic(first, cluster, "links", home=2 if CONTROL else 1)
    homes = {"progress": 1 if CONTROL else 2, "rejected": 1, "announcements": 1}
    with first.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic(f"links.{it}", -1, -1, {0: [homes[it]]}) for it in homes])
    topic.write([b"1,2,1"])
    topic.connect()
    topic.drain()

    second.kill()
    within(45, lambda: topic.connector.poll() is not None)
    with silenced():
        second.start()
    time.sleep(5)
    topic.write([b"3,4,1"])
    stop, links = topic.drain(), cluster.export("links")

verdict(len(links) == 2, f"{len(links)} of 2 records were applied; stop: {stop}")
