#!/usr/bin/env python3
"""The idle reading threads of one node of three freeze. Look-ups must be answered all the same. The threads are
held with ptrace, and with --control they are left alone.
"""

import ctypes
import sys
from pathlib import Path

from harness import Cluster, cannot_tell, csv, verdict, within

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
ptrace = ctypes.CDLL(None).ptrace

with Cluster(3, "--workers", 6) as cluster:
    cluster.finish(cluster.put(csv([(it, it + 1, 1) for it in range(100)])))
    tasks = Path(f"/proc/{cluster.processes[1].pid}/task").iterdir()
    threads = [int(it.name) for it in tasks if (it / "comm").read_text().strip() in ("reads", "quick-reads")]
    threads = [] if "--control" in sys.argv else threads
    for thread in threads:
        if not ptrace(SEIZE, thread, 0, 0) == ptrace(INTERRUPT, thread, 0, 0) == 0:
            cannot_tell("ptrace is refused")
    took = within(60, lambda: cluster.request(0, "GET", "/v1/rings")[0] == 200)
    for thread in threads:
        ptrace(DETACH, thread, 0, 0)
    verdict(took is not None, f"with {len(threads)} threads frozen, a look-up was answered after {took} s")
