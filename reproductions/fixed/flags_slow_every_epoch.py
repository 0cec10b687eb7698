#!/usr/bin/env python3
# Runs only when named.
"""Every epoch, even an empty one, costs time in proportion to the accounts that are flagged.

One node has 2 million pairs. Ten empty epochs are timed before and after one account of each pair is flagged.
CPU time is compared, so other load on the machine does not matter. With --control the same rows say `false`.
"""

import os
import sys
from pathlib import Path

from harness import cannot_tell, verdict
from limits_kit import Budgeted

PAIRS, STEP, value = 2_000_000, 250_000, "false" if "--control" in sys.argv else "true"
with Budgeted(1, 4096, "--workers", 8) as cluster:

    def cpu():
        return sum(map(int, Path(f"/proc/{cluster.processes[0].pid}/stat").read_text().split()[13:15])) / os.sysconf(
            "SC_CLK_TCK"
        )

    def close():
        return cluster.close() or cannot_tell("an epoch was not announced")

    def empty_epoch():
        """The median CPU seconds and wall seconds, so that a checkpoint does not count."""
        costs = []
        for _ in range(11):
            before, took = cpu(), close()
            costs.append((round(cpu() - before, 2), round(took, 2)))
        return sorted(costs)[5]

    for at in range(0, PAIRS, STEP):
        cluster.fill("links", "from,to,delta\n" + "".join(f"{2 * i},{2 * i + 1},1\n" for i in range(at, at + STEP)))
    close()
    before = empty_epoch()
    for at in range(0, PAIRS, STEP):
        cluster.fill("flags", "account,value\n" + "".join(f"{2 * i},{value}\n" for i in range(at, at + STEP)))
        close()
    after = empty_epoch()
    print(f"an empty epoch (CPU s, wall s): {before} before the flags, {after} after")
    verdict(after[0] < 3 * before[0] + 0.1, "an empty epoch costs the same however many accounts are flagged")
