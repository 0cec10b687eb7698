#!/usr/bin/env python3
"""Times a large ring's members, the largest rings and an export, on three local nodes with text ids.

    pip install ./python pyarrow numpy
    scripts/large-reads.py target/release/tidewater --seed 7

It loads eight copies of the payments of `interfaces.py`, as links and sightings, so release 0.5 can run it too. Each
read has its time, the nodes' CPU and a hash of its answer. Each ring is read once, since workers keep what they scan.
"""

import argparse
import hashlib
import json
import os
import random
import time
from collections.abc import Callable
from functools import partial
from importlib import import_module
from pathlib import Path

import numpy as np
from interfaces import Cluster, Payments, send, started


def members(cluster: Cluster, account: str, epoch: int) -> bytes:
    path = f"rings/{account}/members?limit=10000&epoch={epoch}"
    pages = [json.loads(cluster.http(path))]
    while pages[-1]["next"]:
        pages.append(json.loads(cluster.http(f"{path}&after={pages[-1]['next']}")))
    return "\n".join(it for page in pages for it in page["members"]).encode()


def largest(cluster: Cluster) -> bytes:
    return "\n".join(map(str, json.loads(cluster.http("rings?limit=100"))["rings"])).encode()


def report(name: str, reads: list[Callable[[], bytes]]) -> None:
    up = int("".join(it.read_text() for it in Path(f"/proc/{os.getpid()}/task").glob("*/children")))
    used, cells = import_module("lookup-bench").used, []
    for read in reads:
        cpu, start = used(up)[0].total(), time.monotonic()
        answer = read()
        cells.append(f"{1000 * (time.monotonic() - start):.0f}/{(used(up)[0].total() - cpu) / 1e6:.0f}")
    rows = sorted(answer.splitlines())
    print(f"{name}: {' '.join(cells)} ms/CPU, {len(rows)} rows, {hashlib.sha256(b''.join(rows)).hexdigest()[:8]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--rows", type=int, default=1_000_000, help="the links in each copy")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--port", type=int, default=12000)
    options = parser.parse_args()
    payments = Payments(options.rows, options.seed)
    inside = payments.customer[np.argmax(payments.size[payments.customer])]
    with started(options.program, options.port) as cluster:
        for copy, kind in enumerate(4 * ["links"] + 4 * ["sightings"]):
            send(cluster, "http", kind, payments.table(kind, f"payments-{copy}-"), f"copy-{copy}")
        epoch = cluster.client.status()["announced_epoch"]
        time.sleep(5)
        report("Members", [partial(members, cluster, f"customer:payments-{it}-{inside}", epoch) for it in (0, 3, 6)])
        report("Largest", [partial(largest, cluster)] * 3)
        report("Export", [partial(cluster.http, "outputs/rings")])


if __name__ == "__main__":
    main()
