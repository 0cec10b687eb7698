#!/usr/bin/env python3
# Runs only when named.
"""P140: opens a ring of 201 accounts at a neighbour of the id "." (or "dot" with --control)."""

from console_harness import CONTROL, console, find
from harness import Cluster, csv, verdict

links = [(f"a{it}", f"a{it // 3}", 1) for it in range(1, 200)] + [("a0", "dot" if CONTROL else ".", 1)]
with Cluster(3, "--workers", 4, "--ids", "text") as cluster:
    cluster.finish(cluster.put(csv(links)))
    with console(cluster) as page:
        said = find(page, "a0")
    verdict("201 accounts" in said, said)
