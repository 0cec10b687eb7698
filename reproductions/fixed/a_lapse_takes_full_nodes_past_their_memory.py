#!/usr/bin/env python3
# Runs only when named.
"""Nodes that are full of sightings refuse all other input, or are killed when those lapse.

Three small nodes take one shape of sightings until they refuse it. They must still take a link and an unlink. They are
then filled up with other links, lose a node, and must compute the lapse within their budgets. That takes as many
epochs as the cluster asks for, which come as fast as they can.

The arguments are the cases, by default all.
"""

import re
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date

import polars
from harness import Cluster, verdict
from recovery_harness import highest_peak_mib, offer, status

BUDGET_MIB, ROWS, DEVICES = 512, 10_000, 10**9
BEFORE, AFTER = "2020-01-01T00:00:00Z", "2022-01-01T00:00:00Z"
PROBES = {"links": "from,to,delta\n900000001,900000002,1\n", "unlinks": "from,to\n900000003,900000004\n"}


@dataclass
class Case:
    """Each device has so many customers. Only the rows that are `sighted` lapse, and the others are plain links."""

    customers: int
    limit: int = 0
    sighted: Callable[[polars.Expr], polars.Expr] = lambda row: row >= 0
    ids: str = "numbers"
    is_flagged: bool = False
    batches_an_epoch: int = 5
    first_row: int = 0


CASES = {
    "pairs": Case(1),
    "text-pairs": Case(1, ids="text"),
    "text-groups": Case(3, limit=100, ids="text", is_flagged=True),
    "flagged-device": Case(10**8, is_flagged=True),
    "cut-device": Case(10**8, limit=1000),
    "large-devices": Case(100_000),
    "small-releases": Case(4, limit=3, sighted=lambda row: row % 4 == 0),
    "releases": Case(1001, limit=1000, sighted=lambda row: row % 1001 == 0, batches_an_epoch=10**6),
    "large-releases": Case(100_001, limit=100_000, sighted=lambda row: row % 100_001 == 0, is_flagged=True),
}
OTHER_LINKS = Case(1, sighted=lambda row: row < 0, first_row=10**8)


def finish(cluster: Cluster, at: str) -> None:
    epoch = cluster.insist("GET", "/v1/status")["open_epoch"]
    cluster.insist("POST", f"/v1/epochs/{epoch}/close?at={at}")
    if not cluster.finish(epoch)[0]:
        verdict(False, f"epoch {epoch} was not announced")


def catch_up(cluster: Cluster) -> int:
    """Closes an epoch at AFTER, and before it one at each limit that the cluster names. Returns how many those were."""
    limits: set[str] = set()
    for _ in range(1000):
        epoch = cluster.insist("GET", "/v1/status")["open_epoch"]
        code, text = cluster.request(0, "POST", f"/v1/epochs/{epoch}/close?at={AFTER}", timeout=60)
        if code == 200:
            return len(limits)
        if (named := re.search(r"close an epoch at (\S+)", text)) and named[1] not in limits:
            limits.add(named[1])
            finish(cluster, named[1])
        else:
            time.sleep(0.1)
    return verdict(False, f"the time never caught up: {text}")


def is_taken(cluster: Cluster, case: Case, batch: int) -> bool:
    row = polars.col("from")
    table = polars.DataFrame({"from": range(batch * ROWS, (batch + 1) * ROWS)}) + case.first_row
    table = table.with_columns(to=row // case.customers + DEVICES)
    until = (date(2020, 2, 1) + polars.duration(days=row % 365)).dt.strftime("%FT00:00:00Z")
    parts = {
        "sightings": table.filter(case.sighted(row)).with_columns(until=until),
        "links": table.filter(~case.sighted(row)).with_columns(delta=1),
    }
    return all(offer(cluster, to, rows.write_csv(), 3) for to, rows in parts.items() if len(rows))


def fill(cluster: Cluster, case: Case) -> int:
    """Returns how many rows were taken before even a close made no room."""
    batches, was_refused = 0, False
    while (taken := is_taken(cluster, case, batches)) or not was_refused:
        batches, was_refused = batches + taken, not taken
        if was_refused or batches % case.batches_an_epoch == 0:
            finish(cluster, BEFORE)
    return batches * ROWS


def peak_of(name: str) -> int:
    case = CASES[name]
    with Cluster(3, "--workers", 6, "--ids", case.ids, environment={"TIDEWATER_MEMORY": f"{BUDGET_MIB}MiB"}) as cluster:
        cluster.put(f"kind,max_degree\n*,{case.limit}\n", "hub_limits")
        if case.is_flagged:
            cluster.put(f"account,value\n{DEVICES},true\n", "flags")
        finish(cluster, BEFORE)
        rows = fill(cluster, case)
        for _ in range(3):
            finish(cluster, BEFORE)
        forecast = status(cluster)["memory"]["needed_bytes"] >> 20
        for to, row in PROBES.items():
            if not offer(cluster, to, row, 30):
                verdict(False, f"{name}: one row of {to} was refused, with a forecast of {forecast} MiB")
        others = fill(cluster, OTHER_LINKS)
        cluster.kill(2)
        steps = catch_up(cluster)
        for _ in range(3):
            finish(cluster, AFTER)
        peak = highest_peak_mib(cluster)
        figures = f"{rows} rows, forecast {forecast} MiB, {others} other links, {steps} steps, peak {peak}"
        print(f"{name}: {figures}", file=sys.stderr)
        return peak


highest = max(peak_of(name) for name in sys.argv[1:] or CASES)
verdict(highest <= BUDGET_MIB, f"the highest peak was {highest} of {BUDGET_MIB} MiB")
