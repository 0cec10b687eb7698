#!/usr/bin/env python3
# Runs only when named.
"""A link that the members refuse, since it would cut a flagged hub, is taken by a spare or by a node that restarts.

Three nodes of 512 MiB have two workers, and one account with as many links as its limit allows. A producer keeps
sending one more to every node: with no fault, while a member restarts, and while all do.
Other links must still be taken.
"""

import time

import polars
from harness import Cluster, cannot_tell, verdict, within
from recovery_harness import Budget, status

LINKS, ROWS, DEVICE, BUDGET_MIB = 1_200_000, 20_000, 10**9, 512


def is_taken(to: str, body: str, seconds: int) -> bool:
    def by_any_node() -> bool:
        return any(cluster.request(it, "PUT", path, body, timeout=30)[0] == 200 or time.sleep(0.02) for it in range(3))

    path = f"/v1/inputs/{to}/batches/p/{next(cluster.sequence)}"
    return within(seconds, by_any_node) is not None


def finish() -> bool:
    return bool(cluster.finish(cluster.insist("GET", "/v1/status")["open_epoch"], 60)[0])


def links(first: int, rows: int, to: int = DEVICE) -> str:
    return polars.DataFrame({"from": range(first, first + rows), "to": to, "delta": 1}).write_csv()


with Cluster(3, "--workers", 2, environment={"TIDEWATER_MEMORY": "4GiB"}) as cluster:
    cluster.put(f"kind,max_degree\n*,{LINKS}\n", "hub_limits")
    cluster.put("account,value\n1,true\n", "flags")
    for sent in range(0, LINKS, ROWS):
        cluster.put(links(sent, ROWS))
    if within(120, lambda: finish() and status(cluster).get("retained_batch_bytes") == 0) is None:
        cannot_tell("the graph was not saved")
    cluster.environment["TIDEWATER_MEMORY"] = f"{BUDGET_MIB}MiB"
    for step in cluster.kill, cluster.start:
        for node in range(3):
            step(node)
    with Budget(cluster, BUDGET_MIB) as budget:
        for restarts in 0, 1, 3, 0:
            if not (is_taken("links", links(1, 1, to=2), 60) and finish() and finish()):
                verdict(False, f"a harmless link was not taken and announced: {status(cluster).get('refusing_input')}")
            nodes = sorted(status(cluster)["nodes"], key=lambda it: -it["workers"])
            for step in cluster.kill, cluster.start:
                for it in nodes[:restarts]:
                    step(it["id"])
            if is_taken("links", links(LINKS, 1), 10) and (not finish() or budget.kills):
                verdict(False, f"after {restarts} restarts the link was taken, and {budget.kills} nodes were killed")
verdict(True, f"the highest peak was {budget.peak} of {BUDGET_MIB} MiB")
