#!/usr/bin/env python3
# Runs only when named.
"""A text id in an Avro string of the logical type `uuid` is rewritten in small letters, and so is another account.

Two customers share a device whose id is a UUID in capitals, as iOS and SQL Server write them. The links come in Avro,
and the device is flagged over HTTP under the very same text. Case counts in a text id, so the flag lands on an account
with no links, and the customers' ring gets no alert. Nothing is set aside.

With --control, the schema has a plain string, and the records are the same bytes.
"""

import json

from harness import csv, verdict
from kafka_harness import CONTROL, Cluster, Registry, Topic, avro, record, running_broker

DEVICE = "0F3A9C7E-52B1-4D8A-9E6C-AB12CD34EF56"
LINK = record(
    "Link", customer="string", device={"type": "string"} | ({} if CONTROL else {"logicalType": "uuid"}), delta="int"
)

with running_broker() as broker, Cluster("--ids", "text") as cluster:
    registry, topic = Registry({"/schemas/ids/1": {"schema": json.dumps(LINK)}}), Topic(broker, cluster, "logins")
    topic.write([avro(1, it, DEVICE, 1) for it in ("ann", "bob")])
    topic.connect("--schema-registry", registry.url, "--columns", "from=customer,to=device")
    stop = topic.drain()
    epoch = cluster.put(csv([(DEVICE, "true")], "account,value"), to="flags")
    cluster.settle()
    [alert] = cluster.insist("GET", f"/v1/alerts/{epoch}")["rings"]

verdict(
    alert["size"] == 3 or bool(stop) and not CONTROL,
    f"the flagged device's ring has {alert['size']} of 3 accounts; stop: {stop}",
)
