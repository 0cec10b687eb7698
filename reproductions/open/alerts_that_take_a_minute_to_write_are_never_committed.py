#!/usr/bin/env python3
# Runs only when named.
"""A lone connector never commits an epoch's alerts if writing them takes over a minute, nor any later alert.

The broker is 40 ms away in each direction, with no limit on bandwidth, and nothing fails. One batch flags 600,000
accounts. The connector writes their alerts 500 at a time, waiting for each reply, in one transaction. The broker
aborts that after its timeout of 60 s, and the connector starts the same epoch again.

With --control, the broker is not far away.
"""

import contextlib
import queue
import threading
import time

import kafka
from harness import cannot_tell, csv, verdict, within
from kafka_harness import CONTROL, Cluster, Topic, running_broker

FLAGGED, PATIENCE, DELAY = 600_000, 170, 0 if CONTROL else 0.04


def pump(source, sink, _):
    on_the_way = queue.Queue()

    def deliver():
        with contextlib.suppress(OSError):
            for due, data in iter(on_the_way.get, None):
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)

    threading.Thread(target=deliver, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            on_the_way.put((time.time() + DELAY, data))
    on_the_way.put(None)


with running_broker() as broker, Cluster() as cluster:
    topic, broker.relay._pump = Topic(broker, cluster, "links"), pump
    topic.connect("--alerts", through=broker.relay if DELAY else broker)
    cluster.put(csv([(0, "true")], "account,value"), to="flags")
    if within(60, lambda: time.sleep(1) or topic.read(".alerts")) is None:
        cannot_tell("the first alert was not written")
    epoch = cluster.put(csv([(it, "true") for it in range(1, FLAGGED + 1)], "account,value"), to="flags")
    cluster.settle()
    took = within(PATIENCE, lambda: time.sleep(2) or any(it["epoch"] >= epoch for it in topic.read(".alerted")))
    with contextlib.closing(kafka.KafkaConsumer(bootstrap_servers=broker.address)) as consumer:
        [written] = consumer.end_offsets([kafka.TopicPartition("links.alerts", 0)]).values()
    said = topic.log.read_text().splitlines()[-1]

outcome = f"not committed in {PATIENCE} s" if took is None else f"committed in {took:.0f} s"
verdict(
    took is not None,
    f"{FLAGGED} alerts were {outcome}; {written} records were written; the connector last said: {said}",
)
