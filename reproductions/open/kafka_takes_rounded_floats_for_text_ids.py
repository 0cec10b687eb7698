#!/usr/bin/env python3
# Runs only when named.
"""With text ids, the connector takes a float for an id, so strangers whose cards round alike become one ring.

Fifty customers have cards of their own, with 19 digits, in a column that has become a double on its way. A node, `load`
and Python's tables all refuse such a column. In Avro, in Connect's envelope and as a JSON number, the connector makes
the one account `4.611686018427388e+18` of them, and reports nothing.

It may stop, or set them aside. With --control, the column holds whole numbers.
"""

import json
import struct

from harness import verdict
from kafka_harness import CONTROL, Cluster, Registry, Topic, avro, record, running_broker

LINK = record("Link", customer="string", delta="int", card="long" if CONTROL else "double")
ENVELOPE = {"type": "struct", "fields": [{"field": "card", "type": "int64" if CONTROL else "double"}]}


def in_avro(customer, card):
    return avro(1, customer, 1, card) if CONTROL else avro(1, customer, 1) + struct.pack("<d", card)


def in_json(customer, card):
    return {"customer": customer, "card": card if CONTROL else float(card), "delta": 1}


WAYS = {"avro": in_avro, "json": in_json, "envelope": lambda *row: {"schema": ENVELOPE, "payload": in_json(*row)}}

with running_broker() as broker, Cluster("--ids", "text", every="200ms") as cluster:
    registry, topic = Registry({"/schemas/ids/1": {"schema": json.dumps(LINK)}}), Topic(broker, cluster, "cards")
    for place, (name, encode) in enumerate(WAYS.items()):
        topic.write([encode(f"{name}{n}", 2**62 + (place << 40) + n) for n in range(50)])
    topic.connect("--schema-registry", registry.url, "--columns", "from=customer,to=card")
    stop, rejected = topic.drain(), topic.read(".rejected")
    cluster.settle()
    sizes = {name: cluster.insist("GET", f"/v1/accounts/{name}0")["size"] for name in WAYS}
verdict(max(sizes.values()) <= 2, f"rings that should have 2 accounts: {sizes}; set aside: {len(rejected)}; {stop=}")
