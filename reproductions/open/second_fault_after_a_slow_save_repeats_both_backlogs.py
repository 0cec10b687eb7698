#!/usr/bin/env python3
# Runs only when named.
"""After a fault, input waits for a slow save and then goes on without it, so a second fault repeats still more (K7).

Promise 5: when faults stop and a majority is reachable, stalled epochs complete within 30 s.

Three nodes share 75 Mbit/s. There is one worker, so only input and checkpoints use that link. Once 15 s of work is
unsaved, the worker's node is killed and started again. The first figure is the time until a batch is taken and its
epoch announced: the replay, and any wait for the save. The producer goes on for up to 90 s, and the worker's node is
killed again. The second figure is the time until an empty epoch is announced.

With --control the link has no limit. Needs root, unshare, ip and tc, and 6 GiB of memory.
"""

import sys
import time

from harness import Cluster, verdict
from recovery_harness import Punctual, limit_network, worker_node

IS_CONTROL = "--control" in sys.argv


def produce(seconds, most_unsaved):
    began = time.time()
    while time.time() - began < (25 if IS_CONTROL else seconds) and producer.unsaved() < most_unsaved:
        producer.step()


def crash(then_sends):
    print(f"{producer.unsaved():.0f} s of work is unsaved")
    node, began = worker_node(cluster), time.time()
    cluster.kill(node)
    cluster.start(node)
    producer.close()
    producer.took[-1] = 0
    if then_sends:
        cluster.put("from,to,delta\na,b,1\n")
        producer.close()
    return time.time() - began


limit_network(None if IS_CONTROL else 75)
with Cluster(3, "--workers", 1, "--ids", "text", environment={"TIDEWATER_MEMORY": "32GiB"}) as cluster:
    producer = Punctual(cluster)
    produce(50, most_unsaved=15)
    first = crash(then_sends=True)
    produce(90, most_unsaved=48)
    second = crash(then_sends=False)

verdict(
    max(first, second) <= 30,
    f"new input was announced {first:.1f} s after the first fault, and an empty epoch {second:.1f} s after the second",
)
