#!/usr/bin/env python3
# Runs only when named.
"""A pair that is linked, and unlinked three seconds later, stays linked for good if the nodes were down meanwhile.

One connector feeds `links` and another `unlinks`, as docs/kafka.md says to run one for each topic. Nothing orders their
batches, so after an outage both join the open epoch, in which an unlink is applied first. Nothing is reported.

With --control, the nodes stay up.
"""

import time

from harness import cannot_tell, verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker

with running_broker() as broker, Cluster() as cluster:
    links, unlinks = topics = [Topic(broker, cluster, name) for name in ("links", "unlinks")]

    def drain():
        for topic in topics:
            if stop := topic.drain():
                cannot_tell(stop)

    for topic in topics:
        topic.connect("--input", topic.name)
    drain()
    down = () if CONTROL else range(3)
    for node in down:
        cluster.kill(node)
    links.write([b"8,9,1"])
    time.sleep(0.5)
    links.write([b"1,2,1"])
    time.sleep(3)
    unlinks.write([b"1,2"])
    for node in down:
        cluster.start(node)
    drain()
    found = cluster.export("links")
verdict(found == [("8", "9", "1")], f"only 8-9 should be linked: {found}")
