#!/usr/bin/env python3
# Runs only when named.
"""With text ids, every value of a NUMERIC column that Debezium writes in Avro becomes the same account.

A table links 50 customers to a card each, and no two share a card. `card` is NUMERIC without a scale, which
Debezium by default writes as the record VariableScaleDecimal, of a scale and bytes. The connector turns the bytes
into null, and takes the record's JSON for the id. So all 50 are announced as one ring, around the account
`{"scale":0,"value":null}`, and nothing is set aside. In JSON, the same column stops the connector.

With --control, the column is text, as with decimal.handling.mode=string.
"""

import json
from collections import Counter

from harness import verdict
from kafka_harness import CONTROL, Cluster, Registry, Topic, avro, record, running_broker

DECIMAL = record("VariableScaleDecimal", scale="int", value="bytes")
DECIMAL |= {
    "namespace": "io.debezium.data",
    "connect.version": 1,
    "connect.name": "io.debezium.data.VariableScaleDecimal",
}
ROW = record("Value", customer="string", card="string" if CONTROL else DECIMAL)
EVENT = record("Envelope", before=["null", ROW], after=["null", "Value"], op="string")


def insert(customer, card):
    return avro(1, 0, 1, customer, *([str(card)] if CONTROL else [0, card.to_bytes(7)]), "c")


with running_broker() as broker, Cluster("--ids", "text") as cluster:
    registry, topic = Registry({"/schemas/ids/1": {"schema": json.dumps(EVENT)}}), Topic(broker, cluster, "cards")
    topic.write([insert(f"customer-{it}", 4000_0000_0000_0000 + it) for it in range(50)])
    topic.connect("--schema-registry", registry.url, "--columns", "from=customer,to=card")
    stop, set_aside = topic.drain(), topic.read(".rejected")
    cards = {it for link in cluster.export("links") for it in link[:2] if not it.startswith("customer")}
    largest = 1 + max(Counter(ring for _, ring in cluster.export("rings")).values(), default=0)

verdict(
    largest <= 2 and bool(stop or len(cards) == 50),
    f"largest ring {largest} (should be 2); {len(cards)} distinct cards of 50, such as {min(cards, default=None)}; "
    f"{len(set_aside)} set aside; stop: {stop}",
)
