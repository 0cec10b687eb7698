#!/usr/bin/env python3
# Runs only when named.
"""P140: flags 25 accounts in one epoch (10 with --control), and counts the console's alerts."""

from console_harness import CONTROL, console
from harness import Cluster, csv, verdict

count = 10 if CONTROL else 25
with Cluster(3, "--workers", 4) as cluster:
    cluster.finish(cluster.put(csv([(it, "true") for it in range(count)], "account,value"), to="flags"))
    with console(cluster) as page:
        shown = page.locator("#alerts a").count()
    verdict(shown == count, f"{shown} of {count} alerts are shown")
