#!/usr/bin/env python3
"""A link and its later unlink are applied in the wrong order if another producer writes to the link's partition.

One producer sends a link, and 10 ms later its unlink. It has linger.ms=50. A second producer's link of another
pair reaches the partition first. All clocks agree, and no timestamp is given by hand. The connectors counted a record
as no earlier than those before it in its partition, so the link was made to wait for its unlink, and stayed for good.

With --control, the second producer writes just after the first has sent its batch.
"""

import contextlib
import time

import kafka
from harness import verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker

with running_broker() as broker, Cluster(every="200ms") as cluster:
    links, unlinks = [Topic(broker, cluster, it) for it in ("links", "unlinks")]
    links.connect("--also", "unlinks=unlinks", "--clocks-agree")
    links.drain()
    with contextlib.closing(kafka.KafkaProducer(bootstrap_servers=broker.address, linger_ms=50)) as producer:
        for account in range(1, 11):
            link = producer.send("links", b"%d,100,1" % account)
            time.sleep(0.01)
            unlink = producer.send("unlinks", b"%d,100" % account)
            time.sleep(0.005)
            if CONTROL:
                link.get()
            links.write([b"800,900,1"])
            assert link.get().timestamp < unlink.get().timestamp
            time.sleep(0.5)
    links.write([b"800,900,1"])
    assert (stop := links.drain()) is None, stop
    left = [it for it in cluster.export("links") if it[1] == "100"]

verdict(not left, f"{len(left)} of 10 links outlived an unlink with a later timestamp")
