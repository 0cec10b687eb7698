#!/usr/bin/env python3
"""A sighting should not link in an epoch that closed 7 s after it lapsed.

Two clocks of three are 100 s slow for 8 s. Every node's monotonic clock shows that, but nothing is doubted, and
`status` has no warning. With --bare, one clock is 9 s slow and another node is dead. With --control only one clock is
slow.
"""

import sys
import time
from datetime import datetime

from clocks_harness import Skewed
from harness import verdict

CONTROL = "--control" in sys.argv
Skewed.shift = -9 if "--bare" in sys.argv else -100

with Skewed(3, "--workers", 3) as cluster:
    cluster.form().epoch()
    cluster.set_wrong(*([0] if CONTROL or "--bare" in sys.argv else [0, 1]))
    if "--bare" in sys.argv and not CONTROL:
        cluster.kill(2)
    cluster.sight(1)
    time.sleep(8)
    cluster.request(1, "POST", "/v1/epochs/1/close")
    warning = cluster.status()["warning"]
    cluster.set_wrong()
    closed_at = cluster.finish(1)[0]["closed_at"]
    size = cluster.insist("GET", "/v1/accounts/2?epoch=1")["size"]
    early = time.time() - datetime.fromisoformat(closed_at).timestamp()
    verdict(size == 1, f"closed_at is {early:.0f} s early: ring of {size}, warning {warning}")
