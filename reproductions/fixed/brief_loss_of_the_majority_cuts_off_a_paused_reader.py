#!/usr/bin/env python3
# Runs only when named.
"""A reader pauses in a feed of 10 MB. Its node lacks a majority for 9 s, and has it again when the reader goes on."""

import http.client
import signal
import time

from guards_harness import Secured
from harness import cannot_tell, csv, verdict

with Secured(3, "--workers", 3, "--ids", "text", "--epoch-every", "1s", node_flags=["--memory", "1GiB"]) as cluster:
    epoch = cluster.put(csv((f"{it:0100}", "hub", 1) for it in range(50_000)))
    time.sleep(3)
    connection = cluster.connect(0, 20)
    connection.request("GET", f"/v1/epochs/{epoch}/changes", headers=cluster.headers("read"))
    if (reply := connection.getresponse()).status != 200:
        cannot_tell(f"the feed got {reply.status}")
    time.sleep(1)
    for order, seconds in (signal.SIGSTOP, 9), (signal.SIGCONT, 5):
        for node in 1, 2:
            cluster.processes[node].send_signal(order)
        time.sleep(seconds)
    try:
        verdict(True, f"all {len(reply.read())} bytes arrived")
    except (OSError, http.client.HTTPException):
        verdict(False, "the feed was cut off")
