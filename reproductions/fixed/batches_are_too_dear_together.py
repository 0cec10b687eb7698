#!/usr/bin/env python3
# Runs only when named.
"""Small batches that each fit are all acknowledged at once, and their epoch takes nodes past what they may use.

Every device of a graph is near its hub limit. Each batch takes a hundredth of them across, and all are on their way
before the first commits. One node then dies. A node may plan to use three quarters of its memory. With --control, the
batches are sent one after another.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import csv, verdict
from memory_harness import BUDGET_MIB, Small

DEVICES, LINKS, LIMIT, BATCHES, FIRST_DEVICE = 14_000, 90, 100, 100, 10**9

with Small() as cluster:
    cluster.fill("hub_limits", f"kind,max_degree\n*,{LIMIT}\n")
    for first in range(0, DEVICES * LINKS, 20_000):
        cluster.fill("links", csv((it, FIRST_DEVICE + it // LINKS, 1) for it in range(first, first + 20_000)))
        cluster.close()
    for _ in range(3):
        cluster.close()
    time.sleep(2)

    def take_some_across(batch: int) -> bool:
        devices = range(FIRST_DEVICE + batch, FIRST_DEVICE + DEVICES, BATCHES)
        pairs = (
            (it, devices[(place + step) % len(devices)]) for place, it in enumerate(devices) for step in range(1, 7)
        )
        return cluster.takes("links", csv((*it, 1) for it in pairs))

    with ThreadPoolExecutor(1 if "--control" in sys.argv else BATCHES) as senders:
        # Nothing commits while the other two nodes are paused.
        for node in 1, 2:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        answers = senders.map(take_some_across, range(BATCHES))
        time.sleep(0.3)
        for node in 1, 2:
            cluster.processes[node].send_signal(signal.SIGCONT)
        taken = sum(answers)
    print(f"{taken} of {BATCHES} batches were acknowledged")
    cluster.kill(2)
    cluster.close()
    peak = cluster.highest_mib()
    verdict(taken > 0 and peak <= BUDGET_MIB * 3 // 4, f"the highest peak was {peak} of {BUDGET_MIB} MiB")
