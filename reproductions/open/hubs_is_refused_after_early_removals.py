#!/usr/bin/env python3
# Runs only when named.
"""`hubs` gets `422` for good on a small graph, once one link is cut and 13,000 pairs have a sum of -1.

P94: `hubs` gives the 100 accounts with most links. P59: a sum may go below zero. The manual gives `422 search-limit`
only for a path.

A stream of changes is joined in the middle, so it removes 13,000 pairs that it never added. One placeholder with ten
links is ignored. A cut link is also held as -1, so `hubs` ranks by an upper bound, and gives up after 25,600
candidates.

With --control nobody is ignored.
"""

import json
import sys

from harness import Cluster, cannot_tell, csv, verdict

with Cluster(1, "--workers", 4) as cluster:
    cluster.put(csv((1, it, 1) for it in range(2, 12)))
    cluster.put(csv((100 + 2 * it, 101 + 2 * it, -1) for it in range(13_000)))
    if "--control" not in sys.argv:
        cluster.put("account,value\n1,true\n", "ignored")
    if not cluster.finish(0)[0]:
        cannot_tell("epoch 0 was not announced")
    status, text = cluster.request(0, "GET", "/v1/hubs", timeout=60)

reply = json.loads(text or "{}")
hubs = [(int(it["account"]), it["degree"]) for it in reply.get("hubs", [])]
verdict(
    hubs == [(1, 10), *((it, 1) for it in range(2, 12))],
    f"hubs got {status}: {reply.get('detail') or f'{len(hubs)} accounts'}",
)
