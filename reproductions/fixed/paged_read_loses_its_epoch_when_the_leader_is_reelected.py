#!/usr/bin/env python3
# Runs only when named.
"""A paged read gets `410` for its second page if the leader is killed, restarts at once, and leads again.

The epoch should stay readable for two minutes after a page. Only the leader tells a restarted node of holds, and this
leader has forgotten them. A small `keep_bytes` stands for a busy cluster, whose history does not reach back far.

`--control` restarts a follower.
"""

import json
import sys
import time

from harness import Cluster, cannot_tell, csv, verdict, within

TRIES = 12


def advance(cluster: Cluster) -> int:
    epoch: int = cluster.put(csv([(0, 1000 + next(cluster.sequence), 1)]))
    cluster.insist("POST", f"/v1/epochs/{epoch}/close")
    cluster.insist("GET", f"/v1/accounts/0?epoch={epoch}")
    return epoch


def all_work(cluster: Cluster) -> bool:
    advance(cluster)
    return all(node["workers"] for node in cluster.insist("GET", "/v1/status")["nodes"])


def second_page() -> tuple[int, str]:
    with Cluster(3, "--workers", "3", "--keep-bytes", "1KiB") as cluster:
        cluster.put(csv((0, account, 1) for account in range(1, 100)))
        path = f"/v1/rings/0/members?epoch={advance(cluster)}&limit=50"
        path += f"&after={cluster.insist('GET', path)['next']}"
        leader = cluster.insist("GET", "/v1/status")["leader"]
        victim = (leader + ("--control" in sys.argv)) % 3
        time.sleep(0.3)
        cluster.kill(victim)
        cluster.start(victim)
        if within(30, lambda: cluster.request(victim, "GET", "/readyz")[0] == 200 and all_work(cluster)) is None:
            cannot_tell("the node did not come back")
        for _ in range(60):
            advance(cluster)
        status, text = cluster.request(leader, "GET", path, timeout=15)
        return status, text


for attempt in range(1, TRIES + 1):
    status, text = second_page()
    if status == 410:
        verdict(False, f"try {attempt}: the second page got 410: {json.loads(text)['detail']}")
verdict(True, f"no second page got 410 in {TRIES} tries")
