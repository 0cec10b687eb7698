#!/usr/bin/env python3
# Runs only when named.
"""Nodes take 6,000 sightings a second, which lapse after 5 s and have ever new text ids. There is no flag.

The live state never grows, but each lapsed id stays for all of `keep`, and does not give way when memory is short.
Epochs of 200 ms make the 300 promised ones short. It takes ten minutes.
"""

import random
import time
from datetime import UTC, datetime

from harness import csv, verdict
from memory_harness import Small

ROUNDS, BATCHES, ROWS = 20, 120, 1500
seeded = random.Random(1)


def new_id() -> str:
    return f"{seeded.getrandbits(128):036x}"


def refused_in_half_a_minute(cluster: Small) -> int:
    refused = 0
    for _ in range(BATCHES):
        began = time.time()
        until = datetime.fromtimestamp(int(began) + 5, UTC).isoformat()
        rows = csv(((new_id(), new_id(), until) for _ in range(ROWS)), "from,to,until")
        refused += not cluster.takes("sightings", rows) and "memory" in cluster.refusal
        time.sleep(max(0, began + 0.25 - time.time()))
    print(f"{refused} of {BATCHES} refused, with {[cluster.rss_mib(it) for it in range(3)]} MiB in use", flush=True)
    return refused


with Small("--ids", "text", "--keep", "1h", every="200ms") as nodes:
    worst = max(refused_in_half_a_minute(nodes) for _ in range(ROUNDS))
    verdict(worst < BATCHES // 3, f"at most {worst} of {BATCHES} batches in half a minute were refused for memory")
