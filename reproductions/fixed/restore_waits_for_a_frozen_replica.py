#!/usr/bin/env python3
# Runs only when named.
"""A worker thread freezes in each of two replicas. One replica is soon replaced, but then waits 20 s for the other
before it restores. The threads are held with ptrace.

With --control, there is one replica.
"""

import ctypes
import sys
from pathlib import Path

from harness import Cluster, verdict, within
from recovery_harness import random_pairs, status

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
ptrace, replicas = ctypes.CDLL(None).ptrace, 1 if "--control" in sys.argv else 2

cluster = Cluster(5, "--workers", 5, "--replicas", replicas, environment={"TIDEWATER_MEMORY": "2GiB"})
settings = cluster.folder / "c/cluster.toml"
settings.write_text(settings.read_text().replace('"manual"', '"100ms"'))
with cluster:
    cluster.put(random_pairs(1, 100_000, 10**6, delta=1).write_csv())
    assert within(60, lambda: status(cluster)["checkpoint"]) is not None, "nothing is saved"
    now = status(cluster)
    frozen = [next(node for node in it["nodes"] if node != now["leader"]) for it in now["generations"]]
    tasks = [task for node in frozen for task in Path(f"/proc/{cluster.processes[node].pid}/task").iterdir()]
    threads = [int(task.name) for task in tasks if (task / "comm").read_text().startswith("pool")]
    for thread in threads:
        assert ptrace(SEIZE, thread, 0, 0) == ptrace(INTERRUPT, thread, 0, 0) == 0, "ptrace is refused"
    goal = status(cluster)["announced_epoch"] + 5
    took = within(60, lambda: (status(cluster).get("announced_epoch") or 0) >= goal) or 60
    for thread in threads:
        ptrace(DETACH, thread, 0, 0)
    verdict(took < 20, f"announcements paused for {took:.0f} s")
