#!/usr/bin/env python3
"""With a hub limit, one epoch of sightings gets every later row refused, until they lapse.

A node of 1 GiB takes sightings of 100 shared addresses, and another takes sightings that have nothing to do with its
cut devices. Each is then about a third full. It must go on taking rows, and compute the lapse within its budget.
"""

import numpy
import polars
from harness import Cluster, verdict
from recovery_harness import offer

BUDGET_MIB, ROWS, DEVICES = 1024, 20_000, 10**9
JANUARY, MARCH = "2020-01-01T00:00:00Z", "2020-03-01T00:00:00Z"
PROBES = {"links": "from,to,delta\n90000001,90000002,1\n", "unlinks": "from,to\n10000000,10000001\n"}

Ends = tuple[numpy.ndarray, numpy.ndarray]


def send(cluster: Cluster, to: str, ends: Ends, **constants: polars.Expr) -> None:
    """Sends batches until one is refused."""
    table = polars.DataFrame({"from": ends[0], "to": ends[1]}).with_columns(**constants)
    all(offer(cluster, to, it.write_csv()) for it in table.iter_slices(ROWS))


def finish(cluster: Cluster, at: str) -> None:
    epoch = cluster.insist("GET", "/v1/status")["open_epoch"]
    cluster.insist("POST", f"/v1/epochs/{epoch}/close?at={at}")
    if not cluster.finish(epoch, 120)[0]:
        verdict(False, f"epoch {epoch} was not announced")


def peak_with(limit: int, links: Ends, sightings: Ends) -> int:
    with Cluster(1, "--workers", 4, environment={"TIDEWATER_MEMORY": f"{BUDGET_MIB}MiB"}) as cluster:
        cluster.put(f"kind,max_degree\n*,{limit}\n", "hub_limits")
        send(cluster, "links", links, delta=polars.lit(1))
        for _ in range(25):
            finish(cluster, JANUARY)
        send(cluster, "sightings", sightings, until=polars.lit(MARCH))
        for _ in range(25):
            finish(cluster, JANUARY)
        for to, row in PROBES.items():
            if not offer(cluster, to, row, 60):
                verdict(False, f"with a limit of {limit}, one row of {to} was refused")
        finish(cluster, MARCH)
        return cluster.peak_mib()


customers, owners, others = numpy.arange(500_000), numpy.arange(780_000), numpy.arange(120_000) * 2 + 10**7
peak = max(
    peak_with(1000, (owners[:1], owners[:1] + DEVICES), (customers, customers % 100 + DEVICES)),
    peak_with(20, (owners, owners // 26 + DEVICES), (others, others + 1)),
)
verdict(peak <= BUDGET_MIB, f"every row was taken, and the highest peak was {peak} of {BUDGET_MIB} MiB")
