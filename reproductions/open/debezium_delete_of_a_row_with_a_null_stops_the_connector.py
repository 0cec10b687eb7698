#!/usr/bin/env python3
# Runs only when named.
"""Deleting a row that has a NULL account stops the connector at every start, though whole old rows are logged.

The table has REPLICA IDENTITY FULL, as docs/kafka.md asks. One row has no payee yet. Its insert is set aside as
malformed, and the connector goes on. Its delete is taken for an event that lacks the old row: the connector
stops, asks for REPLICA IDENTITY FULL, and applies nothing more. Each such delete needs a new --set-aside-before.

With --control, the row has a payee.
"""

from harness import verdict
from kafka_harness import CONTROL, Cluster, Topic, running_broker


def row(key, payer, payee):
    return {"id": key, "payer": payer, "payee": payee, "note": "a whole row"}


with running_broker() as broker, Cluster() as cluster:
    topic, draft = Topic(broker, cluster, "payments"), row(2, 3, 4 if CONTROL else None)
    topic.write([{"op": "c", "before": None, "after": it} for it in (row(1, 1, 2), draft)])
    topic.connect("--columns", "from=payer,to=payee")
    topic.drain()
    topic.write([{"op": "d", "before": draft, "after": None}, None, {"op": "c", "before": None, "after": row(3, 5, 6)}])
    if stop := topic.drain():
        topic.connect("--columns", "from=payer,to=payee")
        stop = topic.drain()
    links = cluster.export("links")

verdict(
    links == [("1", "2", "1"), ("5", "6", "1")],
    f"the input has {len(links)} of the table's 2 links; after a restart: {stop}",
)
