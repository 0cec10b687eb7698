#!/usr/bin/env python3
# Runs only when named.
"""Two records with one timestamp go into different batches and epochs, though Kafka has both well within 200 ms.

docs/kafka.md says that records with one timestamp share a batch, unless they take over 1 MiB of a partition or keep
coming for 200 ms. A card is moved between two customers 40 times, by an addition and a removal that have one
timestamp. The second is sent 110 ms after the first, as a producer's linger or one retry can do. Only pairs that took
under 180 ms count. The connector waits for just one more poll, so an epoch can join the two customers.

With --control, both records are sent at once.
"""

import time

from harness import cannot_tell, verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker

with running_broker() as broker, Cluster(every="100ms") as cluster:
    topic, quick = Topic(broker, cluster, "moves"), []
    topic.write([b"1,100,1"])
    topic.connect()
    topic.drain()
    for move in range(40):
        began, pair = time.time(), [b"%d,100,1" % (2 - move % 2), b"%d,100,-1" % (1 + move % 2)]
        for number, part in enumerate([pair] if CONTROL else [pair[:1], pair[1:]]):
            time.sleep(max(0, began + 0.11 * number - time.time()))
            topic.write(part, timestamp_ms=int(began * 1000))
        if time.time() - began < 0.18:
            quick.append([2 * move + 2])
        time.sleep(0.33)
    topic.drain()
    between = {it["epoch"] for it in topic.read(".announcements") if it["offsets"] in quick}
    joined = [it for it in between if cluster.insist("GET", f"/v1/accounts/2?epoch={it}")["ring"] == "1"]

if len(quick) < 10:
    cannot_tell(f"only {len(quick)} pairs were written in time")
verdict(
    not joined,
    f"{len(quick)} pairs were written within 180 ms, and {len(joined)} epochs hold half of one and join the customers",
)
