#!/usr/bin/env python3
# Runs only when named.
"""A node that is full of keyed links refuses the floor that would remove them all.

That epoch would take it past its budget, so the refusal is safe. With --control the node is a quarter as full.
"""

import itertools
import sys

from filling import FLOOR, ROWS, Filled, batch
from harness import verdict

with Filled(1, 512, "--workers", 4, threads=2) as cluster:
    batches = (batch("keyed_links", "pairs", it) for it in itertools.count(0, ROWS))
    cluster.send(itertools.islice(batches, 15 if "--control" in sys.argv else None), 5)
    is_taken = cluster.insist_on(("keyed_links", FLOOR), 25)
    verdict(is_taken, f"the floor was {'taken' if is_taken else 'refused'} at {cluster.summary()}")
