#!/usr/bin/env python3
# Runs only when named.
"""Kafka input gives rings that never existed, in two ways. Name one to run only that.

clocks       A card moves from one customer to another: the removal is acknowledged, and only then is the addition
             produced, to another partition, by a producer whose clock is a second behind. The connector reads a
             backlog, and an epoch that has the addition without the removal joins the two customers.
transaction  One transaction adds the new link, and then removes the old. It has 300,000 other records between them,
             so it falls into several epochs, and one of those joins the two customers.

With --control, the clocks agree, and the transaction removes first.
"""

import contextlib
import sys
import time

import kafka
from harness import verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker

FILLER = b"9,9,1"


def epochs_that_join(cluster, one, other):
    def ring(account, epoch):
        return cluster.insist("GET", f"/v1/accounts/{account}?epoch={epoch}")["ring"]

    return sum(ring(one, it) == ring(other, it) for it in range(cluster.settle() + 1))


def clocks(broker, cluster):
    topic, now = Topic(broker, cluster, "clocks", partitions=2), int(time.time() * 1000) - 60_000
    topic.write([b"1,100,1"], timestamp_ms=now - 5000)
    for millisecond in range(1000):
        topic.write([FILLER] * 300, timestamp_ms=now + millisecond, partition=0)
    topic.write([b"1,100,-1"], timestamp_ms=now + 1000)
    topic.write([b"2,100,1"], timestamp_ms=now + 1001 - (0 if CONTROL else 1000), partition=1)
    topic.connect()
    topic.drain()
    return epochs_that_join(cluster, 1, 2)


def transaction(broker, cluster):
    topic = Topic(broker, cluster, "transaction")
    topic.write([b"3,200,1"])
    with contextlib.closing(
        kafka.KafkaProducer(bootstrap_servers=broker.address, transactional_id="mover")
    ) as producer:
        producer.init_transactions()
        producer.begin_transaction()
        for value in [b"4,200,1", *[FILLER] * 300_000, b"3,200,-1"][:: -1 if CONTROL else 1]:
            producer.send(topic.name, value, partition=0)
        producer.commit_transaction()
    topic.connect()
    topic.drain()
    return epochs_that_join(cluster, 3, 4)


CASES = [clocks, transaction]
with running_broker() as broker:
    wrong = {}
    for case in [it for it in CASES if it.__name__ in sys.argv] or CASES:
        with Cluster(every="50ms") as cluster:
            wrong[case.__name__] = case(broker, cluster)

verdict(not any(wrong.values()), f"epochs that have a ring which never existed: {wrong}")
