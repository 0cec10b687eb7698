#!/usr/bin/env python3
"""One acknowledged batch of 2.4 MB, which says `*,500` 400,000 times, takes a node over its budget, and again after a
restart.

Three nodes of 1 GiB, 92 workers, 1,000 links. A node that passes its budget is killed, as its cgroup would do.
With --control the batch has the row once, and 400,000 rows of `flags` go with it.
"""

import sys

from harness import cannot_tell, verdict, within
from limits_kit import Budgeted

ROWS, control = 400_000, "--control" in sys.argv
with Budgeted(3, 1024, "--workers", 92, kills=True) as cluster:
    cluster.fill("links", "from,to,delta\n" + "".join(f"{i},{i + 5000},1\n" for i in range(1000)))
    if cluster.close() is None:
        cannot_tell("the first epoch was not announced")
    print("before:", cluster.summary())
    if control:
        cluster.fill("flags", "account,value\n" + "7,true\n" * ROWS)
    if not cluster.takes("hub_limits", "kind,max_degree\n" + "*,500\n" * (1 if control else ROWS), 5):
        verdict(not cluster.killed, f"the batch is refused, and no node is killed: {cluster.refusal}")
    print("the batch was acknowledged")
    within(30, lambda: cluster.killed or cluster.request(0, "POST", "/v1/epochs/1/close", timeout=5)[0] == 200)
    if within(90, lambda: cluster.killed or cluster.is_announced(1)) is None:
        cannot_tell("no node was killed, but the epoch was not announced in 90 s")
    print("killed (node, MiB):", first := list(cluster.killed))
    if first:
        cluster.restart_all()
        within(30, lambda: cluster.killed != first)
        print("after a restart of all, killed:", cluster.killed[len(first) :])
    else:
        print("after:", cluster.summary())
    verdict(not first, "no node passes its budget for an acknowledged batch of hub_limits")
