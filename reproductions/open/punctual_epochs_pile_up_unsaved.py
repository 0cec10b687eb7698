#!/usr/bin/env python3
# Runs only when named.
"""Epochs that are computed on time outrun their checkpoints, with no refusal, so one crash takes over 30 s (K8).

Promise 5: when faults stop and a majority is reachable, stalled epochs complete within 30 s.

Three nodes share 100 Mbit/s. There is one worker, so only input and checkpoints use that link. A producer waits for
each announcement before it sends more, so the cluster is never behind. Each save is longer than the last. Once 45 s of
work is unsaved, or after 120 s, the worker's node is killed and an empty epoch is closed.

With --control the link has no limit. Needs root, unshare, ip and tc, and 6 GiB of memory.
"""

import sys
import time

from harness import Cluster, verdict
from recovery_harness import Punctual, limit_network, worker_node

IS_CONTROL = "--control" in sys.argv

limit_network(None if IS_CONTROL else 100)
with Cluster(3, "--workers", 1, "--ids", "text", environment={"TIDEWATER_MEMORY": "32GiB"}) as cluster:
    producer, began = Punctual(cluster), time.time()
    while time.time() - began < 120 and producer.unsaved() < 45 and not (IS_CONTROL and sum(producer.took) > 45):
        producer.step()
    unsaved = producer.unsaved()
    cluster.kill(worker_node(cluster))
    stall = producer.close()

verdict(stall <= 30, f"{unsaved:.0f} s of work was unsaved at the kill, and the next epoch took {stall:.1f} s")
