#!/usr/bin/env python3
"""The path to a flagged account 4 links away gets `search-limit`, in a graph of under a million links.

900 accounts share 900 devices, which makes 810,000 links. The search pays for nearly each one from both of its ends.

`--control` has 700 of each.
"""

import numpy
import pyarrow
from clients_harness import IS_CONTROL, finish, one_node, tidewater
from harness import verdict

count = 700 if IS_CONTROL else 900
pairs = numpy.arange(count * count)
with one_node() as client:
    client.send(pyarrow.table({"from": pairs // count, "to": 1000 + pairs % count, "delta": numpy.ones_like(pairs)}))
    client.send([(count - 1, 5000, 1), (5000, 5001, 1)])
    client.send([(5001, True)], input="flags")
    finish(client)
    try:
        path = client.path_to_flagged(0)
    except tidewater.Rejected as error:
        verdict(False, str(error))

verdict(len(path or ()) == 5, f"the path is {path}")
