#!/usr/bin/env python3
# Runs only when named.
"""Events that ExtractNewRecordState flattens with its default settings do not stop the connector.

docs/kafka.md says that the connector stops at flattened events. It knows them only by `__op` and `__deleted`,
which that transform adds only if it is asked to. A row is inserted, and then its payee is changed from 2 to 3.
These records have the shape that Debezium 3.1.1 and Connect's JsonConverter gave, whose schema is still named
`PREFIX.SCHEMA.TABLE.Value`. The update counts as an insert, so 1, 2 and 3 are announced as a ring that never existed.

With --control, the same changes come as whole events.
"""

from harness import verdict
from kafka_harness import CONTROL, Cluster, Topic, change, running_broker

OLD, NEW = ({"id": 1, "payer": 1, "payee": it, "delta": 1} for it in (2, 3))
FIELDS = [{"type": "int64", "optional": False, "field": it} for it in OLD]
SCHEMA = {"type": "struct", "fields": FIELDS, "optional": False, "name": "db.public.payments.Value"}

with running_broker() as broker, Cluster() as cluster:
    topic = Topic(broker, cluster, "db.public.payments")
    whole = [change("c", after=OLD), change("u", before=OLD, after=NEW)]
    topic.write(whole if CONTROL else [{"schema": SCHEMA, "payload": it} for it in (OLD, NEW)])
    topic.connect("--columns", "from=payer,to=payee")
    stop, links = topic.drain(), cluster.export("links")

verdict(
    links == [("1", "3", "1")] or bool(stop) and not CONTROL,
    f"the table has only 1-3, and the input has {links}; stop: {stop}",
)
