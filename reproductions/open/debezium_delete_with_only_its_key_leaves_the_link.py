#!/usr/bin/env python3
# Runs only when named.
"""A Debezium delete that lacks the old row does not stop the connector, and the deleted link stays for good.

The table is `payments(id serial primary key, payer bigint not null, payee bigint not null)`, with PostgreSQL's
default replica identity. For a delete, Debezium then fills the NOT NULL columns of `before` with 0, or with ""
if they are text. These events have the values that Debezium 3.1.1 wrote for PostgreSQL 15. The connector expects
nulls there. So it takes back the link from 0 to 0, reports nothing, and goes on announcing the deleted ring.

With --control, `before` is the whole row, as with REPLICA IDENTITY FULL.
"""

from harness import verdict
from kafka_harness import CONTROL, Cluster, Topic, change, running_broker

with running_broker() as broker, Cluster() as cluster:
    topic = Topic(broker, cluster, "payments")
    rows = [{"id": 1, "payer": 1, "payee": 2}, {"id": 2, "payer": 3, "payee": 4}]
    topic.write([change("c", after=it) for it in rows])
    topic.connect("--columns", "from=payer,to=payee")
    topic.drain()
    topic.write([change("d", before=rows[0] if CONTROL else {"id": 1, "payer": 0, "payee": 0}), None])
    stop, links = topic.drain(), cluster.export("links")
    is_reported = any(it["offset"] == 2 for it in topic.read(".rejected"))

verdict(
    links == [("3", "4", "1")] or bool(stop) and not CONTROL,
    f"the table has only 3-4, and the input has {links}; the delete was set aside: {is_reported}; stop: {stop}",
)
