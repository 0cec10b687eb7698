#!/usr/bin/env python3
# Runs only when named.
"""On nodes of 256 MiB, the connector never gets through a backlog over just 1,000 links, and says nothing.

The topic has 400,000 records. The connector writes down a round of about 2 MiB before it asks the cluster, and can
never split it. After one or two such batches the idle nodes answer 429 and "send smaller batches" for good, also after
a restart of the connector, while they take the same rows in batches of 10,000. With the argument 160MiB they answer
413, and the connector stops at every start.

With --control, the nodes have 2 GiB.
"""

import sys
import time

from harness import csv, verdict, within
from kafka_harness import CONTROL, Cluster, Topic, running_broker

MEMORY = "2GiB" if CONTROL else next(iter(sys.argv[1:]), "256MiB")
ROWS = [(100_000 + it % 1000, 200_000 + it % 1000, 1) for it in range(400_000)]

cluster = Cluster()
cluster.environment["TIDEWATER_MEMORY"] = MEMORY
with running_broker() as broker, cluster:
    topic = Topic(broker, cluster, "links", partitions=4)
    for first in range(0, len(ROWS), 1000):
        topic.write([b"%d,%d,%d" % it for it in ROWS[first : first + 1000]], partition=first // 1000 % 4)

    def applied():
        time.sleep(1)
        return sum(it["changes"] for it in {it["epoch"]: it for it in topic.read(".announcements")}.values())

    for seconds in 70, 30:
        topic.connect()
        within(seconds, lambda: applied() == len(ROWS) or topic.connector.poll() is not None)
        topic.disconnect()
    count, said = applied(), topic.log.read_text().splitlines()
    small = cluster.request(0, "PUT", "/v1/inputs/links/batches/small/0", csv(ROWS[:10_000]), timeout=20)[0]

print(*dict.fromkeys(said), sep="\n")
verdict(
    count == len(ROWS),
    f"nodes of {MEMORY} were given {count} of {len(ROWS)} records; a batch of 10,000 rows gets {small}",
)
