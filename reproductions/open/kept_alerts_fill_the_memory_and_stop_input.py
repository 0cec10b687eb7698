#!/usr/bin/env python3
# Runs only when named.
"""Kept alerts fill a node's memory under a small, steady load, and all input is then refused until they are an hour
old.

P222: the sizing rules suffice (80 to 180 bytes a link, and 1 GiB a node). P45: under a steady load, memory levels off.
docs/operating.md: alerts take "8 bytes for each account listed".

There are 1,000 flagged rings of 800 accounts, on a node that has more than the rules ask for, with the default
settings. In each epoch, one account leaves each ring and another comes back, so the graph never grows. Each epoch's
alerts keep 16 bytes for every member of those rings, for an hour, whatever `keep_bytes` is. Once a batch is refused,
this goes on closing epochs for 30 s, as a timer would, to see whether the refusal clears.

With --control no account is flagged.
"""

import sys
import time

from harness import Cluster, cannot_tell, csv, verdict

RINGS, SIZE, EPOCHS, BUDGET_MIB, PATIENCE = 1000, 800, 150, 1280, 30

with Cluster(1, "--workers", 4, environment={"TIDEWATER_MEMORY": f"{BUDGET_MIB}MiB"}) as cluster:
    closed = 0

    def close():
        global closed
        if not cluster.finish(closed)[0]:
            cannot_tell(f"epoch {closed} was not announced")
        closed += 1

    centres = range(0, RINGS * SIZE, SIZE)
    for first in range(0, RINGS, 25):
        cluster.put(csv((it, it + k, 1) for it in centres[first : first + 25] for k in range(2, SIZE)))
    if "--control" not in sys.argv:
        cluster.put(csv(((it, "true") for it in centres), "account,value"), "flags")
    close()
    at_first = cluster.peak_mib()

    for turn in range(EPOCHS):
        comes, goes = (1, 2) if turn % 2 == 0 else (2, 1)
        body, began = csv(row for it in centres for row in [(it, it + comes, 1), (it, it + goes, -1)]), time.time()
        while (reply := cluster.request(0, "PUT", f"/v1/inputs/links/batches/p/{turn}", body, timeout=30))[0] != 200:
            if time.time() - began > PATIENCE:
                print(reply[1])
                verdict(
                    False,
                    f"after {turn} epochs of {2 * RINGS} changes the node has grown from {at_first} to {cluster.peak_mib()} MiB, and has refused input for {PATIENCE} s",  # noqa: E501
                )
            time.sleep(0.5)
            close()
        close()
    verdict(True, f"all {EPOCHS} epochs were taken; the node grew from {at_first} to {cluster.peak_mib()} MiB")
