#!/usr/bin/env python3
"""Kills three nodes that each hold a dozen files of fragments, and starts them again on disks whose syncs take 1 s.

That is within "What a cluster needs". A start syncs each file of fragments twice, and a dozen other files and folders,
before the node listens. With --control the syncs become slow only once the node listens.
"""

import sys
import time

from harness import cannot_tell, csv, verdict, within
from ledger_harness import Faulty

NODES = range(3)

with Faulty(3, "--workers", 3) as cluster:
    cluster.put(csv([(1, 2, 1)]))
    if not cluster.finish(0)[0]:
        cannot_tell("epoch 0 was not announced")
    # Each start begins a new file, as each 32 MiB of data does. This makes as many files as 400 MB would.
    for round in range(12):
        for node in NODES:
            cluster.kill(node)
            cluster.start(node)
        within(30, lambda: all(cluster.request(node, "GET", "/readyz")[0] == 200 for node in NODES))
        cluster.put(csv([(2, 3 + round, 1)]))
    files = len(list(cluster.data(0).glob("*/*.segment")))
    for node in NODES:
        cluster.kill(node)
        if "--control" not in sys.argv:
            cluster.disk(node, "sync", delay_ms=1000)
    began = time.time()
    for node in NODES:
        cluster.start(node)
    within(120, lambda: all(cluster.request(node, "GET", "/healthz")[0] == 200 for node in NODES))
    listened, syncs = time.time() - began, cluster.hits(0)
    for node in NODES:
        cluster.disk(node, "sync", delay_ms=1000)
    announced, took = cluster.finish(1, seconds=60)[0], time.time() - began
verdict(
    announced and took < 30,
    f"with {files} files, listened after {syncs} slow syncs and {listened:.0f} s; announced after {took:.0f} s",
)
