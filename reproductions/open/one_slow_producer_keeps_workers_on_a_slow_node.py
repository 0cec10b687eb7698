#!/usr/bin/env python3
# Runs only when named.
"""A node on a slow link takes a little input for a flood, so the cluster is slow to leave that node behind.

One client sends batches of 36 KB to a follower, each over one second. The follower's links to the other two nodes then
gain 200 ms each way. Another sends small batches to the leader. The figure is of the 15 s that begin 10 s after the
fault.

`--control` leaves out the first client.
"""

import random
import sys
import threading
import time

from guards_harness import Cuttable
from harness import csv, verdict

with Cuttable(3, "--workers", "3") as cluster:
    leader = cluster.status()["leader"]
    slow = (leader + 1) % 3

    def in_ten_pieces(body):
        for at in range(0, len(body), len(body) // 10):
            yield body[at : at + len(body) // 10].encode()
            time.sleep(0.1)

    def upload_slowly():
        body = csv([(1000001, 1000002, 1)] * 2000)
        headers = cluster.headers("write", body) | {"Content-Length": len(body)}
        for sequence in range(10**6):
            request = ("PUT", f"/v1/inputs/links/batches/far/{sequence}")
            try:
                connection = cluster.connect(slow, 0.5)
                connection.request(*request, in_ten_pieces(body), headers)
                connection.getresponse().read()
            except OSError:
                pass

    if "--control" not in sys.argv:
        threading.Thread(target=upload_slowly, daemon=True).start()
    time.sleep(6)
    cluster.delays[slow] = 0.2
    counted_from, refused, behind = time.time() + 10, 0, 0
    while time.time() < counted_from + 15:
        rows = csv((random.randrange(10**5), random.randrange(10**5), 1) for _ in range(50))
        code, _ = cluster.request(
            leader, "PUT", f"/v1/inputs/links/batches/live/{next(cluster.sequence)}", rows, "write"
        )
        status = cluster.status(leader)
        if time.time() > counted_from:
            refused += code != 200
            behind = max(behind, status["open_epoch"] - 1 - status["announced_epoch"])
        time.sleep(0.1)
    workers = status["nodes"][slow]["workers"]

verdict(
    not refused and behind <= 1,
    f"up to {behind} closed epochs were waiting, {refused} batches were refused, and the slow node has {workers} workers",  # noqa: E501
)
