#!/usr/bin/env python3
"""Just after an ordinary restart, a sound node told clients that it had joined no cluster, and to run `form`."""

import time

from harness import Cluster, csv, verdict

with Cluster(3, "--workers", 3, environment={"TIDEWATER_MEMORY": "2GiB"}) as cluster:
    for row in range(200):
        cluster.put(csv([(row, row + 1, 1)]))
    node, misled = (cluster.insist("GET", "/v1/status")["leader"] + 1) % 3, []
    for _ in range(10):
        cluster.kill(node)
        cluster.start(node)
        replies, deadline = [(0, "")], time.time() + 20
        while replies[-1][0] != 200 and time.time() < deadline:
            path = f"/v1/inputs/links/batches/me/{next(cluster.sequence)}"
            replies.append(cluster.request(node, "PUT", path, csv([(1, 2, 1)])))
            time.sleep(0.0005)
        misled += [text for _, text in replies if "joined no cluster" in text][:1]
    verdict(not misled, f"after {len(misled)} restarts of 10: {misled[:1]}")
