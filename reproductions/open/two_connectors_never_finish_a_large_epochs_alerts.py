#!/usr/bin/env python3
# Runs only when named.
"""Two copies of the connector with --alerts abort each other for ever, once an epoch's alerts take over 6 s to write.

Two copies run, as docs/kafka.md allows, with no fault. One batch flags 600,000 accounts, so its epoch has that many
alerts. The writer notes nothing in NAME.alerted until the last of them, so after 6 s the other copy takes it for
dead, aborts its transaction, and starts again. The first then does the same to the second. No alert of that or any
later epoch is committed, nothing is printed, and NAME.alerts fills with aborted records.

With --control, there is one copy.
"""

import contextlib
import time

import kafka
from harness import cannot_tell, csv, verdict, within
from kafka_harness import CONTROL, Cluster, Topic, running_broker

FLAGGED, PATIENCE = 600_000, 120

with running_broker() as broker, Cluster() as cluster:
    topic = Topic(broker, cluster, "links")
    for _ in range(1 if CONTROL else 2):
        topic.connect("--alerts")
    cluster.put(csv([(0, "true")], "account,value"), to="flags")
    if within(60, lambda: topic.read(".alerts")) is None:
        cannot_tell("the first alert was not written")
    epoch = cluster.put(csv([(it, "true") for it in range(1, FLAGGED + 1)], "account,value"), to="flags")
    cluster.settle()
    took = within(PATIENCE, lambda: time.sleep(2) or any(it["epoch"] >= epoch for it in topic.read(".alerted")))
    with contextlib.closing(kafka.KafkaConsumer(bootstrap_servers=broker.address)) as consumer:
        [written] = consumer.end_offsets([kafka.TopicPartition("links.alerts", 0)]).values()
    running = sum(it.poll() is None for it in topic.connectors)

outcome = f"not committed in {PATIENCE} s" if took is None else f"committed in {took:.0f} s"
verdict(took is not None, f"{FLAGGED} alerts were {outcome}; {written} records were written; copies running: {running}")
