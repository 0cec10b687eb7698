#!/usr/bin/env python3
"""A leader that got SIGTERM just exited, so the others took it for failed, and needed an election.

A handover is given up after half a second, which a busy machine can use up. So one stop of three must show it.
"""

from harness import Cluster, verdict, within


def reason_after_stopping_the_leader(cluster: Cluster) -> str:
    def members() -> int:
        return sum(len(it["nodes"]) for it in cluster.insist("GET", "/v1/status")["generations"])

    within(60, lambda: members() == 3)
    leader = cluster.insist("GET", "/v1/status")["leader"]
    cluster.processes[leader].terminate()
    assert cluster.processes[leader].wait() == 0
    cluster.kill(leader)
    within(60, lambda: members() == 2)
    reason = cluster.insist("GET", "/v1/status")["generations"][0]["reason"]
    cluster.start(leader)
    return str(reason)


with Cluster(3, "--workers", 3, environment={"TIDEWATER_MEMORY": "2GiB"}) as nodes:
    for _ in range(3):
        latest = reason_after_stopping_the_leader(nodes)
        if latest.endswith("was stopped"):
            break
verdict(latest.endswith("was stopped"), f"the next leader says: {latest}")
