#!/usr/bin/env python3
"""A brief leap of most clocks should close no epoch if a running node sees it.

Two nodes of three restart with clocks that are a year ahead, and are set right some seconds later. The third runs
throughout, with a right clock. If a restarted node is elected, the leap is believed at once, and a sighting that is
good for 30 days links nothing. With --control the same clocks leap, but no node restarts.
"""

import sys
import time

from clocks_harness import Skewed
from harness import verdict

CONTROL = "--control" in sys.argv
Skewed.shift = 365 * 86400

with Skewed(3, "--workers", 3) as cluster:
    cluster.form().epoch()
    for _ in range(5):
        if not CONTROL:
            cluster.kill(0)
            cluster.kill(1)
        cluster.set_wrong(0, 1)
        time.sleep(3)
        if not CONTROL:
            cluster.start(0)
            cluster.start(1)
        epoch = cluster.status()["open_epoch"]
        time.sleep(1)
        cluster.request(2, "POST", f"/v1/epochs/{epoch}/close")
        leader = cluster.status()["leader"]
        cluster.set_wrong()
        time.sleep(2)
        cluster.sight(30 * 86400)
        size, closed_at = cluster.look_up()
        if size != 2:
            break
    verdict(size == 2, f"node {leader} led; with right clocks, an epoch closed at {closed_at}: ring of {size}")
