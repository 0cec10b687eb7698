#!/usr/bin/env python3
# Runs only when named.
"""P140: opens a ring of 201 at an account whose first 12 links (11 with --control) go to ignored accounts."""

from console_harness import CONTROL, console, find
from harness import Cluster, csv, verdict

ignored = range(11 if CONTROL else 12)
with Cluster(3, "--workers", 4) as cluster:
    cluster.put(csv([(5000, it, 1) for it in ignored] + [(it, it + 1, 1) for it in range(5000, 5200)]))
    cluster.finish(cluster.put(csv([(it, "true") for it in ignored], "account,value"), to="ignored"))
    with console(cluster) as page:
        find(page, "5000")
        drawn = page.locator(".member").count()
    verdict(drawn > 1, f"{drawn} of 201 accounts are drawn")
