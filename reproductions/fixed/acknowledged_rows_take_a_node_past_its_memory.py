#!/usr/bin/env python3
"""Rows that rework the state, and sightings that lapse together, take a node past its memory at every replay.

Three small nodes are filled in turn with a busy pair, with sightings and with the links of one shared device. Each time
one node is then killed, and the others are sent every change that reworks that state. No node may pass its budget, and
every epoch must be announced. A change may be refused, except where the cluster has room to spare.
"""

import random
import re
import time
from collections.abc import Iterable
from pathlib import Path

from harness import Cluster, csv, verdict, within

BUDGET_MIB, ROWS = 512, 20_000
NOON, MIDNIGHT = "2020-01-01T12:00:00Z", "2020-01-02T00:00:00Z"


def small_cluster() -> Cluster:
    return Cluster(3, "--workers", 6, environment={"TIDEWATER_MEMORY": f"{BUDGET_MIB}MiB"})


def is_taken(cluster: Cluster, to: str, body: str, seconds: int = 3) -> bool:
    path, deadline = f"/v1/inputs/{to}/batches/p/{next(cluster.sequence)}", time.time() + seconds
    while cluster.request(0, "PUT", path, body, timeout=60)[0] != 200:
        if time.time() > deadline:
            return False
        time.sleep(0.2)
    return True


def finish(cluster: Cluster, what: str, at: str = NOON) -> None:
    def is_announced() -> bool:
        is_done = cluster.insist("GET", "/v1/status").get("announced_epoch") == epoch
        statuses = "".join(Path(f"/proc/{it.pid}/status").read_text() for it in cluster.processes.values())
        peaks.append(max(map(int, re.findall(r"VmHWM:\s*(\d+)", statuses))) >> 10)
        if peaks[-1] > BUDGET_MIB:
            verdict(False, f"{what} took a node to {peaks[-1]} of {BUDGET_MIB} MiB")
        return bool(is_done)

    epoch = cluster.insist("GET", "/v1/status")["open_epoch"]
    cluster.insist("POST", f"/v1/epochs/{epoch}/close?at={at}")
    if within(120, is_announced) is None:
        verdict(False, f"the epoch with {what} was not announced")


def fill(cluster: Cluster, to: str, bodies: Iterable[str], batches_an_epoch: int) -> None:
    """Sends batches until one is refused, and then loses a minority."""
    for count, body in enumerate(bodies, 1):
        if not is_taken(cluster, to, body):
            break
        if count % batches_an_epoch == 0:
            finish(cluster, to)
    cluster.kill(2)
    finish(cluster, to)


def change(cluster: Cluster, to: str, body: str, must_fit: bool = False) -> None:
    if not is_taken(cluster, to, body, 60 if must_fit else 1) and must_fit:
        verdict(False, f"{body!r} was refused, though the cluster has room to spare")
    finish(cluster, repr(body))


peaks: list[int] = []
seeded = random.Random(1)

with small_cluster() as nodes:
    fill(nodes, "links", [csv([(1, 2, 1)] * ROWS)] * 200, 10)
    change(nodes, "unlinks", "from,to\n1,2\n")

with small_cluster() as nodes:
    sightings = (((seeded.getrandbits(24), seeded.getrandbits(24), MIDNIGHT) for _ in range(ROWS)) for _ in range(200))
    fill(nodes, "sightings", (csv(rows, "from,to,until") for rows in sightings), 10)
    finish(nodes, "the lapse", MIDNIGHT)

for batches in 20, 100:
    with small_cluster() as nodes:
        fill(nodes, "links", (csv((n * ROWS + it, 10**9, 1) for it in range(ROWS)) for n in range(batches)), 20)
        change(nodes, "ignored", f"account,value\n{10**9},true\n", must_fit=batches == 20)
        change(nodes, "ignored", f"account,value\n{10**9},false\n")
        change(nodes, "flags", "account,value\n1,true\n")
        change(nodes, "hub_limits", "kind,max_degree\n*,100\n")
        change(nodes, "hub_limits", "kind,max_degree\n*,0\n")

verdict(True, f"the highest peak was {max(peaks)} of {BUDGET_MIB} MiB")
