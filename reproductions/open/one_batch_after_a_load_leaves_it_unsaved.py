#!/usr/bin/env python3
# Runs only when named.
"""A load that has been announced stays unsaved if one batch follows it, and a later failure repeats it all (K11).

Promise 5: when faults stop and a majority is reachable, stalled epochs complete within 30 s.

Three nodes that share one core take sightings as ten epochs, which are then closed 400 ms apart. As soon as the last is
announced, one link is sent. That batch makes the members expect a close, so they offer no cut. After a rest of 30 s one
node is killed, and the open epoch is closed. This takes 5 GiB of memory.

With --control the link is not sent.
"""

import os
import sys
import time

from harness import Cluster, cannot_tell, verdict, within
from recovery_harness import random_pairs, status

EPOCHS, BATCHES, ROWS, CORES = 10, 6, 100_000, os.sched_getaffinity(0)

os.sched_setaffinity(0, [max(CORES)])
with Cluster(3, "--workers", 3, environment={"TIDEWATER_MEMORY": "128GiB"}) as cluster:
    os.sched_setaffinity(0, CORES)
    for batch in range(EPOCHS * BATCHES):
        rows = random_pairs(batch, ROWS, 1_000_000, until="2099-01-01T00:00:00Z")
        cluster.put(rows.write_csv(), "sightings", f"?epoch={batch // BATCHES}")
    heard, began = [], time.time()
    cluster.subscribe(0, 0, heard)
    for epoch in range(EPOCHS):
        time.sleep(max(0, began + epoch * 0.4 - time.time()))
        cluster.insist("POST", f"/v1/epochs/{epoch}/close")
    if within(100, lambda: len(heard) == EPOCHS) is None or (load := time.time() - began) < 33:
        cannot_tell(f"the load should take 33 to 100 s, and took {time.time() - began:.0f}")
    if "--control" not in sys.argv:
        cluster.put("from,to,delta\n1,2,1\n")
    time.sleep(30)
    saved = (status(cluster)["checkpoint"] or {"epoch": -1})["epoch"] + 1
    cluster.kill(2)
    announcement, stall = cluster.finish(EPOCHS, 70)

outcome = f"announced after {stall:.1f} s" if announcement else "not announced in 70 s"
verdict(
    announcement and stall <= 30,
    f"the load took {load:.0f} s; {saved} of {EPOCHS} epochs were saved at the kill; the next was {outcome}",
)
