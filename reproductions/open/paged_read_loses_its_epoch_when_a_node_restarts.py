#!/usr/bin/env python3
# Runs only when named.
"""A paged read should keep its epoch readable for two minutes after its last page (P90).

With `keep = "0s"`, this reads the first page of a ring of 100 members from node 0, restarts node 2 with SIGTERM, waits
until that has its workers back, and closes 80 small epochs. Then it asks every node for the second page.
--control leaves out the restart.
"""

import json
import sys
import time

from harness import Cluster, cannot_tell, csv, verdict

with Cluster(3, "--workers", 6, "--keep", "0s") as cluster:
    cluster.put(csv((0, account, 1) for account in range(1, 100)))
    cluster.finish(0)
    status, text = cluster.request(0, "GET", "/v1/rings/0/members?epoch=0&limit=50", timeout=20)
    if status != 200:
        cannot_tell(f"the first page got {status}")
    began, second = time.time(), f"/v1/rings/0/members?epoch=0&limit=50&after={json.loads(text)['next']}"
    if "--control" not in sys.argv:
        cluster.processes[2].terminate()
        cluster.processes[2].wait()
        cluster.start(2)

    epoch, left = 0, 80
    while left and time.time() < began + 90:
        epoch += 1
        cluster.put(csv([(1000 + epoch, 2000 + epoch, 1)]))
        cluster.finish(epoch)
        left -= all(node["workers"] for node in cluster.insist("GET", "/v1/status")["nodes"])
        time.sleep(0.1)
    statuses = [cluster.request(node, "GET", second, timeout=8)[0] for node in range(3)]
    if left or not set(statuses) <= {200, 410}:
        cannot_tell(f"{left} epochs were left to close, and the second page got {statuses}")
    verdict(410 not in statuses, f"{time.time() - began:.0f} s after the first page, the second gets {statuses}")
