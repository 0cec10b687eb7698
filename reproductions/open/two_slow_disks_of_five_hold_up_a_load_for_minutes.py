#!/usr/bin/env python3
# Runs only when named.
"""Sends 4M links to five nodes, makes every sync of two followers take 1.4 s, and closes the epoch.

The other three are a sound majority, and the epoch is computed within seconds. But it is a bulk load, so it is
announced only once it is saved, and each chunk waits for four disks. With --control the two nodes are killed instead.
"""

import random
import sys

from harness import cannot_tell, csv, verdict
from ledger_harness import Faulty

with Faulty(5, "--workers", 10, node_flags=["--threads", 2]) as cluster:
    cluster.put(csv([(1, 2, 1)]))
    if not cluster.finish(0)[0]:
        cannot_tell("epoch 0 was not announced")
    for _ in range(16):
        cluster.put(csv((a, a + 1, 1) for a in (random.getrandbits(40) for _ in range(250_000))))
    leader = cluster.status()["leader"]
    for node in [node for node in range(5) if node != leader][:2]:
        if "--control" in sys.argv:
            cluster.kill(node)
        else:
            cluster.disk(node, "sync", delay_ms=1400)
    took = cluster.finish(1, seconds=130)[1]
    reason = (cluster.status(leader).get("holding_back") or {}).get("reason")
verdict(took and took < 30, f"announced {took:.1f} s after the close" if took else f"not announced in 130 s: {reason}")
