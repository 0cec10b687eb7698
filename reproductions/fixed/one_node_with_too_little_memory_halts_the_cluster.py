#!/usr/bin/env python3
# Needs 4 GiB.
# Runs only when named.
"""One node of three is restarted with far too little memory for its share of 5M links.

It must stay within its budget as it restores. The others must go on without it, as they would if it had died.
With --control it keeps its memory.
"""

import sys
import time

import numpy
import polars
from harness import cannot_tell, logs_in, verdict
from limits_kit import Budgeted

BATCH, SMALL_MIB, WATCHED_SECONDS = 100_000, 4096 if "--control" in sys.argv else 256, 90


def batch(first):
    numbers = numpy.arange(first, first + BATCH)
    return polars.DataFrame({"from": 2 * numbers, "to": 2 * numbers + 1}).with_columns(delta=1).write_csv()


with Budgeted(3, 4096, "--workers", 6, every="500ms", threads=1) as cluster:
    for first in range(0, 50 * BATCH, BATCH):
        cluster.fill("links", batch(first))
    time.sleep(5)
    cluster.kill(2)
    cluster.node_flags = ("--memory", f"{SMALL_MIB}MiB", "--threads", "1")
    cluster.start(2)
    began, (latest, announced_at), gap = time.time(), (None, time.time()), 0
    while time.time() < began + WATCHED_SECONDS:
        if (epoch := (cluster.status(0) or {}).get("announced_epoch", latest)) != latest:
            latest, announced_at = epoch, time.time()
        gap = max(gap, time.time() - announced_at)
        time.sleep(0.2)
    peak = cluster.field(2, "VmHWM")
    if "--control" not in sys.argv and peak < SMALL_MIB * 0.8 and "memory is full" not in logs_in(cluster.folder):
        cannot_tell(f"the node took only {peak} MiB")
    verdict(gap < 30 and 0 < peak <= SMALL_MIB, f"the longest pause was {gap:.0f} s, and the node's peak {peak} MiB")
