#!/usr/bin/env python3
# Runs only when named.
"""The alert stream should have one event for each epoch (P103).

One node has 1,750 rings of 1,000 accounts, with text ids of 250 bytes. Epoch 1 flags one account in each ring, and
epoch 2 flags one lone account. A reader follows the alerts from epoch 1. There is no fault. It needs about 4 GB.
--control flags only 1,500 of the rings.
"""

import sys
import time

from harness import Cluster, cannot_tell, csv, verdict

RINGS = 1750
with Cluster(1, "--workers", 2, "--ids", "text") as cluster:
    for first in range(0, RINGS, 50):
        cluster.put(csv((f"r{r}", f"{r * 1000 + i:0250}", 1) for r in range(first, first + 50) for i in range(999)))
    flagged = [f"r{ring}" for ring in range(1500 if "--control" in sys.argv else RINGS)]
    for epoch, accounts in enumerate([[], flagged, ["alone"]]):
        cluster.put(csv(((account, "true") for account in accounts), "account,value"), "flags")
        if not cluster.finish(epoch)[0]:
            cannot_tell(f"epoch {epoch} was not announced")
    connection, began, heard, comments = cluster.connect(0, 60), time.time(), [], 0
    connection.request("GET", "/v1/alerts?from=1")
    reply = connection.getresponse()
    while len(heard) < 2 and time.time() < began + 45 and (line := reply.readline(1 << 20)):
        heard += [int(line.split(b":")[1])] if line.startswith(b"id:") else []
        comments += line == b":\n"
    took = time.time() - began
    connection.close()
    page = cluster.request(0, "GET", "/v1/alerts/1", timeout=60)[0]
    verdict(
        heard == [1, 2] and page == 200,
        f"in {took:.0f} s the stream ({reply.status}) gave epochs {heard} and {comments} keep-alives; "
        f"the first page gets {page}; peak {cluster.peak_mib()} MiB",
    )
