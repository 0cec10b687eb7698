#!/usr/bin/env python3
# Runs only when named.
"""A connector that first starts while a broker is down makes `NAME.progress` with too few replicas, for good.

It says nothing. The loss of one broker's disk then loses the progress, from which docs/kafka.md has no way on but a new
cluster, and any alerts that were not yet read.

It may instead wait, stop, or speak of replicas. With --control, both brokers are up.
"""

from harness import verdict, within
from kafka_harness import CONTROL, Cluster, Topic, running_broker, second_broker, silenced

with running_broker() as broker, Cluster(every="200ms") as cluster:
    second, topic = second_broker(broker), Topic(broker, cluster, "links")
    if not CONTROL:
        second.process.terminate()
        second.process.wait()
    topic.connect("--alerts")
    within(8, lambda: "reading changes" in topic.log.read_text())
    if not CONTROL:
        with silenced():
            second.start()

    def copies():
        return sum((it.folder / "data/links.progress-0").exists() for it in (broker, second))

    within(8, lambda: copies() == 2)
    count, said = copies(), topic.log.read_text().strip()
verdict(count == 2 or "replica" in said, f"`links.progress` is on {count} of 2 brokers; the connector said: {said!r}")
