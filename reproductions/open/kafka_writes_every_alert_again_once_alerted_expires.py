#!/usr/bin/env python3
# Runs only when named.
"""A connector with `--alerts` writes five alerts, on a cluster with `--keep 30d`. It then runs without `--alerts`, for
longer than Kafka keeps `NAME.alerted` (seven days by default; the script deletes its records). With `--alerts` again,
it takes the empty topic for a new one, and writes every alert that the cluster keeps a second time, with no `gap` and
no warning.

With --control, the topic does not expire.
"""

import collections
import contextlib
import time

from harness import cannot_tell, csv, verdict, within
from kafka_harness import CONTROL, Cluster, Topic, kafka, running_broker

with running_broker() as broker, Cluster("--keep", "30d") as cluster:
    cluster.put(csv([(account, "true") for account in range(1, 6)], "account,value"), "flags")
    topic = Topic(broker, cluster, "links")
    topic.connect("--alerts")
    if within(60, lambda: len(topic.read(".alerts")) == 5) is None:
        cannot_tell("the alerts were not written")
    topic.disconnect()

    topic.connect()
    time.sleep(2)
    if not CONTROL:
        # This moves the topic's start to its end, as its retention would.
        alerted = kafka.TopicPartition("links.alerted", 0)
        with (
            contextlib.closing(kafka.KafkaConsumer(bootstrap_servers=broker.address)) as consumer,
            broker.admin() as admin,
        ):
            admin.delete_records(consumer.end_offsets([alerted]))
    topic.disconnect()

    connector = topic.connect("--alerts")
    cluster.put("account,value\n6,true\n", "flags")
    if within(60, lambda: connector.poll() or any(it.get("ring") == "6" for it in topic.read(".alerts"))) is None:
        cannot_tell("the connector neither went on nor stopped")
    print("the connector said:", repr(topic.log.read_text()[-300:]))
    counts = collections.Counter((it["epoch"], it["ring"]) for it in topic.read(".alerts") if "ring" in it)
    repeated = sum(it > 1 for it in counts.values())
    verdict(not repeated, f"a `read_committed` reader gets {repeated} of the 5 old alerts twice")
