#!/usr/bin/env python3
# Runs only when named.
"""A Debezium row counts as +1 if it lacks the column that `--columns delta=...` names, so removals become additions.

An outbox table has a column `change`, of 1 or -1. It is renamed to `link_change` (a misspelt option does the same).
The connector neither stops nor sets anything aside: a removed link gets a sum of 2. The same row in plain JSON is set
aside, and `load` refuses a file that lacks a column which `--columns` names.

With --control, the column keeps its name.
"""

from harness import verdict
from kafka_harness import CONTROL, Cluster, Topic, change, running_broker

with running_broker() as broker, Cluster(every="200ms") as cluster:
    topic, pair = Topic(broker, cluster, "outbox"), {"payer": 7, "payee": 9}
    removal = {"id": 2, "change" if CONTROL else "link_change": -1}
    topic.write([change("c", after=pair | {"id": 1, "change": 1}), change("c", after=pair | removal)])
    topic.connect("--columns", "from=payer,to=payee,delta=change")
    stop, rejected, links = topic.drain(), topic.read(".rejected"), cluster.export("links")
verdict(not links or stop or rejected, f"links: {links}; set aside: {len(rejected)}; stop: {stop}")
