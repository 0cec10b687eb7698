#!/usr/bin/env python3
# Runs only when named.
"""The runbook's last remedy for memory, to shrink the state, gave back little. An emptied node stayed nearly full.

One node of 768 MiB, with `keep = "0s"`, takes separate pairs until its memory refuses them. As the runbook says, it is
restarted with half as much memory again, every link is removed over many epochs, and its budget is restored. By then
330 epochs have passed, so no history is left, and the export of `links` is empty. It then takes new pairs until it
refuses them. It should take at least four fifths of what it took at first.

With --control the second filling goes to a new cluster.
"""

import sys

import numpy
import polars
from harness import cannot_tell, verdict, wrong_answer
from limits_kit import Budgeted

BUDGET_MIB, BATCH = 768, 25_000


def send(cluster, first, delta, most=10**9):
    """How many pairs were taken before a refusal that five closes did not end."""
    links, refusals = 0, 0
    while refusals < 5 and links < most:
        numbers = numpy.arange(first + links, first + links + BATCH)
        body = polars.DataFrame({"from": 2 * numbers, "to": 2 * numbers + 1}).with_columns(delta=delta).write_csv()
        is_taken = cluster.takes("links", body, 0.5)
        links, refusals = links + BATCH * is_taken, 0 if is_taken else refusals + 1
        if (refusals or links % (4 * BATCH) == 0) and cluster.close() is None:
            cannot_tell(f"an epoch was not announced: {cluster.summary()}")
    return links


def restart(cluster, mib):
    cluster.node_flags, cluster.mib = ("--memory", f"{mib}MiB", "--threads", "2"), mib
    cluster.restart_all()
    if not cluster.wait_until_served_or_dead(60):
        cannot_tell("the node did not come back")


def new_cluster():
    return Budgeted(1, BUDGET_MIB, "--workers", 4, "--keep", "0s", threads=2)


with new_cluster() as cluster:
    links, full, empty = send(cluster, 0, 1), cluster.sizes()[0], None
    if "--control" not in sys.argv:
        restart(cluster, BUDGET_MIB * 3 // 2)
        if (removed := send(cluster, 0, -1, links)) < links:
            verdict(False, f"only {removed} of {links} links could be removed: {cluster.refusal}")
        for _ in range(330):
            cluster.close()
        restart(cluster, BUDGET_MIB)
        for _ in range(130):
            cluster.close()
        if (export := cluster.request(0, "GET", "/v1/outputs/links", timeout=30)) != (200, "from,to,sum\n"):
            wrong_answer(f"the export of an empty graph is {export[0]} {export[1][:100]!r}")
        empty, again = cluster.sizes()[0], send(cluster, 10**9, 1)
if "--control" in sys.argv:
    with new_cluster() as cluster:
        empty, again = cluster.sizes()[0], send(cluster, 10**9, 1)
verdict(
    again >= links * 0.8, f"{links} links took {full} MiB; with no link the node had {empty} MiB, and then took {again}"
)
