#!/usr/bin/env python3
# Runs only when named.
"""A connector feeds a live cluster. A backup of that is restored, as in a drill or a move, and a second connector is
pointed at the restored cluster with the same `--name`, as docs/kafka.md says. Neither stops. Each reads the other's
rounds as if their epochs were its own, so the live cluster's announcements get `offsets` that its epochs do not
reflect.

Each record is one row, so an epoch's offset must be the sum of `changes` so far.
With --control, the second connector feeds the live cluster too.
"""

import subprocess
import time

from harness import cannot_tell, run, verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker


def produce(seconds):
    deadline = time.time() + seconds
    while time.time() < deadline:
        topic.write([f"0,{next(live.sequence) + 1},1".encode()])
        time.sleep(0.7)


with running_broker() as broker, Cluster() as live:
    topic = Topic(broker, live, "links")
    first = topic.connect()
    produce(4)
    topic.drain()
    run(live.binary, "backup", url := f"file://{live.folder}/store", "--to", live.addresses)
    produce(15)
    restored = Cluster()
    restored.forming = "--from", url
    with restored:
        flags = "--brokers", broker.address, "--topic", "links", "--to", (live if CONTROL else restored).addresses
        topic.connectors.append(second := subprocess.Popen([live.binary, "kafka", *flags], stderr=subprocess.DEVNULL))
        produce(30)
        print("the connectors' exit codes:", first.poll(), second.poll())
        second.kill()
    time.sleep(5)
    cluster = live.insist("GET", "/v1/status")["cluster"]
    published = [it for it in topic.read(".announcements") if it["cluster"] == cluster]
    changes = {it["epoch"]: it["changes"] for it in published}
    if sorted(changes) != list(range(len(changes))):
        cannot_tell("an epoch was not published")
    def truth(it):
        return [sum(changes[epoch] for epoch in range(it["epoch"] + 1))]
    wrong = [(it["epoch"], it["offsets"], truth(it)) for it in published if it["offsets"] not in (None, truth(it))]
    print("(epoch, published, true):", wrong[:6])
    nulls = sum(it["offsets"] is None for it in published)
    verdict(
        not wrong,
        f"{len(wrong)} of the live cluster's {len(published)} announcements have wrong offsets, and {nulls} have none",
    )
