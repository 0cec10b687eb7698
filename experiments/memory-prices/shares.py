#!/usr/bin/env python3
"""How much of its budget a node uses at the first lasting refusal, and its peak when all those links then go at once.

Run it from the project's root, with TIDEWATER naming a built program. The arguments are parts of the cases' names.
Sightings lapse over a year, or all at one `midnight`, or last `forever`, which is until 2102.
MIB is the budget, and STOP a percentage of it at which to stop filling.
With NODES=3, one node dies before the links go.
"""

import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import numpy
import polars

sys.path.append("reproductions")
from limits_kit import Budgeted

MIB, NODES, ROWS = int(os.environ.get("MIB", "1024")), int(os.environ.get("NODES", "1")), 10_000
STOP = int(os.environ.get("STOP", "100"))
BEFORE, AFTER = "?at=2020-01-01T00:00:00Z", "?at=2022-01-01T00:00:00Z"
FLOOR = "source,key,version,op,from,to,until\nt,,2,floor,,,\n"
SHAPES = {
    "pairs": lambda it: (2 * it, 2 * it + 1),
    "dense": lambda it: (2 * (it // 10), 2 * (it * 2654435761 % 2**32 % 30_000) + 1),
    "merchants": lambda it: (2 * (it // 3), 2 * (it * 2654435761 % 2**32 % 50_000) + 1),
    "tree": lambda it: (2 * it, 2 * (it * 2654435761 % 2**32 % (it + 1)) + 1),
    "star": lambda it: (2 * it, 0 * it + 1),
}


def batch(to: str, shape: str, ids: str, first: int) -> str:
    each = numpy.arange(first, first + ROWS)
    table = polars.DataFrame(dict(zip(("from", "to"), SHAPES[shape](each), strict=True)))
    if ids == "text":
        table = table.select(**{it: "account-" + polars.col(it).cast(polars.String) for it in table.columns})
    days = {"midnight": 0 * each, "forever": 0 * each + 30_000}.get(to, each % 365)
    until = numpy.datetime_as_string(numpy.datetime64("2020-02-01T00:00:00") + days * 86400, timezone="UTC")
    if to == "links":
        return table.with_columns(delta=1).write_csv()
    if to == "keyed_links":
        return table.with_columns(
            source=polars.lit("t"), key=each, version=1, op=polars.lit("link"), until=None
        ).write_csv()
    return table.with_columns(until=until).write_csv()


def catch_up(cluster: Budgeted) -> bool:
    """Lets everything lapse, in as many steps as the cluster asks for. The epochs after that tidy up."""
    caught_up = 0
    for _ in range(500):
        if cluster.close(AFTER, 0.5) is not None or cluster.closing[0] == 200:
            caught_up += 1
        elif named := re.search(r"close an epoch at (\S+)", cluster.closing[1]):
            cluster.close(f"?at={named[1]}", 60)
        if caught_up == 4:
            return cluster.close(AFTER, 90) is not None
    return False


def measure(name: str) -> str:
    to, shape, ids = name.split()
    with Budgeted(NODES, MIB, "--workers", 4 if NODES == 1 else 6, "--ids", ids, threads=2) as cluster:
        links, to_input = 0, "sightings" if to in ("midnight", "forever") else to
        while 100 * max(cluster.sizes()) < STOP * MIB and any(
            cluster.takes(to_input, batch(to, shape, ids, links), 0.5) or cluster.close(BEFORE) is None
            for _ in range(25)
        ):
            links += ROWS
            if links % (5 * ROWS) == 0 and cluster.close(BEFORE) is None:
                return f"{name:28} stalled at {links}"
        used, peak = max(cluster.sizes()), cluster.peak()
        needed = cluster.any_status()["memory"]["needed_bytes"] >> 20
        cluster.forget_peaks()
        is_refused = to == "keyed_links" and not cluster.takes(to, FLOOR, 3)
        if NODES > 1:
            cluster.kill(NODES - 1)
        if to != "links" and not catch_up(cluster):
            return f"{name:28} stalled with {links} links, at {cluster.peak()} MiB: {cluster.closing}"
        shares = [100 * it // MIB for it in (used, needed, peak, cluster.peak())]
        return f"{name:32}{links:10}" + "".join(f"{it:8}%" for it in shares) + ", but no floor" * is_refused


names = map(" ".join, product(("links", "sightings", "midnight", "forever", "keyed_links"), SHAPES, ("numbers", "text")))
print(f"{'':32}{'links':>10}" + "".join(f"{it:>9}" for it in ("used", "forecast", "peak", "all gone")))
with ThreadPoolExecutor(4) as pool:
    for line in pool.map(measure, [it for it in names if any(part in it for part in sys.argv[1:] or [""])]):
        print(line, flush=True)
