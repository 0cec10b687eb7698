#!/usr/bin/env python3
"""Runs a small, steady load for a long time, and prints the memory and the refusals once a minute.

    reproductions/steady_memory.py sightings 90
    reproductions/steady_memory.py epochs 90

`sightings` gives one node 2,000 sightings a second, with ever new text ids, that lapse after 10 s. `epochs` gives three
nodes epochs of 10 ms, with 20,000 live links that churn, so that the history reaches its 100,000 epochs.
"""

import itertools
import random
import sys
import time
from collections import Counter, deque
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

from harness import csv
from stress_harness import Aged, Line

Round = list[tuple[str, str]]
seeded = random.Random(1)


def churn(accounts: int, live: int, each: int) -> Iterator[Round]:
    links: deque[tuple[int, int]] = deque()
    yield [("flags", csv(((it, "true") for it in range(20)), "account,value"))]
    while True:
        new = [(seeded.randrange(accounts), seeded.randrange(accounts)) for _ in range(each)]
        links.extend(new)
        old = [links.popleft() for _ in range(len(links) - live)]
        yield [("links", csv([(*it, 1) for it in new] + [(*it, -1) for it in old]))]


def sightings() -> Iterator[Round]:
    yield [("hub_limits", "kind,max_degree\n*,50\n")]
    for turn, links in enumerate(churn(20_000, 5_000, 10)):
        until = (datetime.now(UTC) + timedelta(seconds=10)).strftime("%Y-%m-%dT%H:%M:%SZ")
        rows = ((f"user-{turn}-{it}", f"device-{turn}-{it // 3}", until) for it in range(100))
        yield [*links, ("sightings", csv(rows, "from,to,until"))]


if sys.argv[1] == "sightings":
    cluster, rounds, period = Aged(1, "--workers", 4, "--ids", "text", "--keep", "30s", every="50ms"), sightings(), 0.05
else:
    cluster, rounds, period = Aged(3, "--workers", 3, every="10ms"), churn(50_000, 20_000, 40), 0.02

with cluster:
    line, began, minute, refused = Line(cluster, 0), time.time(), 0, Counter[int]()
    numbers = itertools.count()
    while minute < int(sys.argv[2]):
        for to, body in next(rounds):
            path = f"/v1/inputs/{to}/batches/steady/{next(numbers)}"
            while (code := line.ask("PUT", path, body)[0]) != 200:
                refused[code] += 1
                time.sleep(0.1)
        time.sleep(period - time.time() % period)
        if time.time() - began > 60 * (minute + 1):
            minute, status = minute + 1, cluster.status() or {}
            sizes = [cluster.rss_mib(node) for node in cluster.processes]
            needed = status.get("memory", {}).get("needed_bytes", 0) >> 20
            saved = (status.get("checkpoint") or {}).get("bytes", 0) >> 20
            print(
                f"minute {minute}: epoch {status.get('announced_epoch')}, {sizes} MiB, forecast {needed},",
                f"checkpoint {saved}, refusals {dict(refused)}",
                flush=True,
            )
