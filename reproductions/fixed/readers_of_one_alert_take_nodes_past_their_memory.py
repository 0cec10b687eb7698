#!/usr/bin/env python3
"""Eight readers of one alert of 130 KB take a node past its memory, and then the next node that they turn to.

An alert's `left` lists 1,000 accounts at most. But to make it, a node fetches the remains of every broken ring that the
alert has accounts from, and the text of every account in them. That is up to two million ids for each reader.

Three nodes of 768 MiB have 1,000 flagged rings of 1,000 accounts, with ids of 64 bytes. In one epoch, one account of
each moves to the same new owner. Eight readers follow `/v1/alerts` from that epoch on node 0, and resume on the next
node if theirs fails. A node that passes its budget is killed, as its cgroup would do. With --control each account moves
to a new owner of its own, so that there are more alerts, and none has accounts from many rings. A clear refusal passes.
"""

import http.client
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy
import polars
from harness import cannot_tell, verdict
from limits_kit import Budgeted

BUDGET_MIB, RINGS, SIZE, READERS = 768, 1000, 1000, 8
OWNERS = numpy.arange(RINGS) * SIZE


def ids(numbers):
    return polars.Series(numbers).cast(polars.String).str.pad_start(64, "a")


def links(ends, others, delta):
    return polars.DataFrame({"from": ids(ends), "to": ids(others)}).with_columns(delta=delta).write_csv()


def follow(_):
    """The pages of the epoch's alerts, as a follower reads them: how many bytes, or None."""
    for node in range(3):
        try:
            connection = cluster.connect(node, 60)
            connection.request("GET", f"/v1/alerts?from={epoch}&flagged=false")
            for line in connection.getresponse():
                if line.startswith(b"data:"):
                    return len(line)
        except (OSError, http.client.HTTPException):
            pass


with Budgeted(3, BUDGET_MIB, "--workers", 6, "--ids", "text", kills=True, threads=2) as cluster:
    for first in range(0, RINGS, 5):
        members = numpy.arange(first * SIZE, (first + 5) * SIZE)
        members = members[members % SIZE > 0]
        cluster.fill("links", links(members, members - members % SIZE, 1))
        if first % 50 == 45:
            cluster.close()
    cluster.fill("flags", polars.DataFrame({"account": ids(OWNERS)}).with_columns(value=True).write_csv())
    cluster.close()
    cluster.fill("links", links(OWNERS, OWNERS + 1, -1))
    cluster.fill("links", links(OWNERS + 1, RINGS * SIZE + (OWNERS if "--control" in sys.argv else 0 * OWNERS), 1))
    if cluster.close() is None or cluster.killed:
        cannot_tell(f"the epoch was not announced: {cluster.summary()}")
    epoch, before = cluster.any_status()["announced_epoch"], cluster.sizes()
    cluster.forget_peaks()
    with ThreadPoolExecutor(READERS) as pool:
        read = list(pool.map(follow, range(READERS)))
    verdict(
        cluster.peak() <= BUDGET_MIB,
        f"the nodes had {before} MiB; {READERS} readers got events of {set(read)} bytes, and took a node to "
        f"{cluster.peak()} of {BUDGET_MIB} MiB; killed: {[node for node, _ in cluster.killed]}",
    )
