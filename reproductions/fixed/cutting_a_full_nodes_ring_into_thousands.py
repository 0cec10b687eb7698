#!/usr/bin/env python3
# Runs only when named.
"""A few thousand acknowledged rows give every account of a full node another ring. It must stay within its memory.

One node of 1 GiB takes a tree of referrals, in which each account has brought two more, until its memory refuses a
batch. One account is flagged. Then one batch removes the 12,000 oldest links, which are 0.3% of them. A node that
passes its budget is killed, as its cgroup would do. The node is then started again, and replays the batch.

With --control the batch removes the newest links. --path cuts a chain at random, --ignored ignores the oldest
accounts, and --lapse lets the oldest links lapse. --wide gives ids of 64 bits. With --three there are three nodes of
768 MiB, of which one has died before the batch.
"""

import argparse

import numpy
import polars
from harness import cannot_tell, csv, verdict
from limits_kit import Budgeted

parser = argparse.ArgumentParser()
for flag in "control", "path", "ignored", "lapse", "wide", "three":
    parser.add_argument(f"--{flag}", action="store_true")
parser.add_argument("--workers", type=int)
options = parser.parse_args()
NODES, BUDGET_MIB = (3, 768) if options.three else (1, 1024)
BATCH, REMOVED = 50_000, 12_000
DAY = "2020-01-0{}T00:00:00Z"


def ids(numbers: numpy.ndarray) -> numpy.ndarray:
    return numbers.astype(numpy.uint64) * numpy.uint64(0x9E3779B97F4A7C15 if options.wide else 1)


def batch(numbers: numpy.ndarray, **rest: int | str) -> str:
    pairs = polars.DataFrame({"from": ids(numbers + 1), "to": ids(numbers if options.path else numbers // 2)})
    return pairs.with_columns(**{name: polars.lit(it) for name, it in rest.items()}).write_csv()


def cut(links: int) -> tuple[str, str]:
    if options.lapse:
        return "flags", csv([(ids(numpy.array([5]))[0], "true")], "account,value")
    if options.ignored:
        return "ignored", csv(((it, "true") for it in ids(numpy.arange(4096))), "account,value")
    if options.path:
        return "links", batch(numpy.random.default_rng(1).choice(links, REMOVED, replace=False), delta=-1)
    return "links", batch(numpy.arange(REMOVED) + (links - REMOVED) * options.control, delta=-1)


workers = options.workers or (12 if options.three else 8)
with Budgeted(NODES, BUDGET_MIB, "--workers", workers, kills=True, threads=4 // NODES) as cluster:
    cluster.fill("flags", csv([(ids(numpy.array([5]))[0], "true")], "account,value"))
    links, refusals, today = REMOVED * options.lapse, 0, f"?at={DAY.format(1)}"
    if options.lapse:
        cluster.fill("sightings", batch(numpy.arange(REMOVED), until=DAY.format(2)))
    while refusals < 3:
        is_taken = cluster.takes("links", batch(numpy.arange(links, links + BATCH), delta=1), 0.5)
        links, refusals = links + BATCH * is_taken, 0 if is_taken else refusals + 1
        if (refusals or links // BATCH % 8 == 0) and cluster.close(today) is None:
            cannot_tell(f"an epoch of the load was not announced: {cluster.summary()}")
    if options.three:
        cluster.kill(2)
    for _ in range(25):
        cluster.close(today)
    before, later = cluster.sizes(), f"?at={DAY.format(3)}"
    if not cluster.takes(*cut(links), 10):
        cannot_tell(f"the batch was refused: {cluster.refusal}")
    goes_on = cluster.close(later) is not None and cluster.close(later) is not None
    peak = cluster.peak()
    cluster.kill(0)
    cluster.start(0)
    goes_on = goes_on and cluster.close(later) is not None and cluster.close(later) is not None
    verdict(
        goes_on and not cluster.killed and cluster.peak() <= BUDGET_MIB,
        f"{links} links took {before} MiB; the peak was {peak}, and {cluster.peak()} with the replay; "
        f"{len(cluster.killed)} kills for passing {BUDGET_MIB} MiB; it {'goes on' if goes_on else 'has stopped'}",
    )
