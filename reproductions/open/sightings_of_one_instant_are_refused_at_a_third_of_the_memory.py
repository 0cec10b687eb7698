#!/usr/bin/env python3
# Runs only when named.
"""A node refuses sightings for good at a third of its memory, if they all lapse at one midnight.

That epoch cannot be done in steps, and it takes about as much again. With --control they lapse over a year.
"""

import itertools
import sys

from filling import ROWS, Filled, batch
from harness import verdict

kind = "sightings" if "--control" in sys.argv else "midnight"
with Filled(1, 1024, "--workers", 4, threads=2) as cluster:
    cluster.send((batch(kind, "pairs", it) for it in itertools.count(0, ROWS)), 25)
    verdict(cluster.sizes()[0] >= 0.55 * cluster.mib, f"they stayed refused at {cluster.summary()}")
