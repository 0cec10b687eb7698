#!/usr/bin/env python3
# Runs only when named.
"""After "Change the number of workers" in docs/backups.md, the connector's only way on applies every record again.

A topic links 1 to 2. The links are exported and loaded into a new cluster, and the connector is pointed at that, as
the four steps say. It stops, claims that the cluster has none of the topic, and asks for a new --name, as does the
table in docs/kafka.md. No option starts it at an offset. With a new name the sum becomes 2, so a later record that
removes the link leaves it in place.

With --control, the new cluster is restored from a backup.
"""

from harness import run, verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker

with running_broker() as broker:
    file, store = broker.folder / "links.parquet", f"file://{broker.folder}/store"
    with Cluster() as old:
        topic = Topic(broker, old, "links")
        topic.write([b"1,2,1"])
        topic.connect()
        topic.drain()
        topic.disconnect()
        run(old.binary, *["backup", store] if CONTROL else ["export", "links", "--out", file], "--to", old.addresses)

    new = Cluster(workers=3 if CONTROL else 6)
    new.forming = ["--from", store] if CONTROL else []
    with new:
        if not CONTROL:
            run(new.binary, "load", file, "--input", "links", "--to", new.addresses)
        topic.cluster, topic.log = new, new.folder / "links.log"
        topic.write([b"1,2,-1"])
        topic.connect()
        stop = topic.drain()
        if stop and stop.endswith("give a new --name"):
            topic.connect("--name", "links-2")
            topic.drain("-2.announcements")
            stale = new.export("links")
        else:
            stale = [] if stop and not CONTROL else new.export("links")

verdict(not stale, f"the topic's links sum to nothing, and the new cluster has {stale}; the connector had said: {stop}")
