#!/usr/bin/env python3
# Runs only when named.
"""Records that hold valid rows are set aside as malformed, and the connector goes on without their links.

The cluster has text ids. Three records are CSV rows that a node takes over HTTP: one begins with a GUID in braces, one
with an IPv6 address in brackets, and one is separated by tabs and has a comma in a name. Three are Avro: a CSV row
in an optional string, a row as a map, and a list of rows, at which docs/kafka.md says that the connector stops.

With --control, the same links are written as JSON.
"""

import json

from harness import cannot_tell, verdict
from kafka_harness import CONTROL, Cluster, Registry, Topic, avro, record, running_broker

LINK = record("Link", **{"from": "string", "to": "string", "delta": "int"})
SCHEMAS = [["null", "string"], {"type": "map", "values": "string"}, {"type": "array", "items": LINK}]
ROWS = {"{0F3A9C7E-52B1-4D8A-9E6C-AB12CD34EF56}": ",", "[2001:db8::1]": ",", "Smith, Jo": "\t"}

with running_broker() as broker, Cluster("--ids", "text") as cluster:
    registry = Registry({f"/schemas/ids/{number}": {"schema": json.dumps(it)} for number, it in enumerate(SCHEMAS, 1)})
    values = []
    for account, separator in ROWS.items():
        header, row = separator.join(["from", "to", "delta"]), separator.join([account, "ann", "1"])
        if cluster.request(0, "PUT", "/v1/inputs/links/check", f"{header}\n{row}\n", timeout=20)[0] != 200:
            cannot_tell(f"a node refuses {row!r}")
        values.append(row.encode())
    values += [
        avro(1, 1, "a,ann,1"),
        avro(2, 3, "from", "b", "to", "ann", "delta", "1", 0),
        avro(3, 1, "c", "ann", 1, 0),
    ]

    topic = Topic(broker, cluster, "links")
    topic.write([{"from": it, "to": "ann", "delta": 1} for it in [*ROWS, *"abc"]] if CONTROL else values)
    topic.connect("--schema-registry", registry.url)
    stop, set_aside = topic.drain(), {it["offset"]: it["reason"] for it in topic.read(".rejected")}

for offset, reason in set_aside.items():
    print(f"{values[offset]}: {reason}")
verdict(not set_aside, f"{len(set_aside)} of {len(values)} valid records were set aside; stop: {stop}")
