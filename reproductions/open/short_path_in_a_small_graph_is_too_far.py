#!/usr/bin/env python3
# Runs only when named.
"""A path of four links gets `422 search-limit`, "too far apart", in a graph of little over half a million links.

P96 and P97: a search gets `422` only once it has read a million links or gone about 4,000 deep.

Two merchants have 270,000 customers each, and one customer in common. The path from a customer of one to a customer of
the other has four links. The search reads each merchant's first links again and again, with a growing allowance, and is
charged for every repeat, so it uses up its million before it has seen 600,000 different links.

With --control each merchant has 60,000 customers.
"""

import json
import sys

from harness import Cluster, cannot_tell, csv, verdict

CUSTOMERS = 60_000 if "--control" in sys.argv else 270_000
SHARED = 9_000_000

with Cluster(1, "--workers", 4) as cluster:
    for merchant in 1, 2:
        first = merchant * 1_000_000
        cluster.put(csv((merchant, it, 1) for it in [*range(first, first + CUSTOMERS), SHARED]))
    if not cluster.finish(0)[0]:
        cannot_tell("epoch 0 was not announced")
    status, text = cluster.request(0, "GET", "/v1/paths?from=1000000&to=2000000", timeout=60)

reply = json.loads(text or "{}")
verdict(
    reply.get("path") == ["1000000", "1", str(SHARED), "2", "2000000"],
    f"in a graph of {2 * CUSTOMERS + 2} links, the path of 4 got {status}: {reply.get('path') or reply.get('detail')}",
)
