#!/usr/bin/env python3
# Runs only when named.
"""Nodes refuse every sighting for lack of memory, but neither status nor metrics say so.

Three nodes are filled with sightings. A producer then goes on offering one batch each second to node 0, with a close
each second. Another sends ten links a second, unless --control is given. Metrics are read at random moments."""

import itertools
import random
import re
import sys
import threading
import time
from collections import Counter

import polars
from harness import Cluster, cannot_tell, verdict
from recovery_harness import offer


def batch(n):
    return (
        polars.DataFrame({"from": range(n * 20000, (n + 1) * 20000)})
        .with_columns(to=polars.col("from") + 10**9, until=polars.lit("2099-01-01T00:00:00Z"))
        .write_csv()
    )


with Cluster(3, "--workers", 6, environment={"TIDEWATER_MEMORY": "512MiB"}) as c:
    epochs, n, refusals = itertools.count(), 0, 0
    while refusals < 3:
        if offer(c, "sightings", batch(n), 1):
            n, refusals = n + 1, 0
        else:
            refusals += 1
        if refusals or n % 5 == 0:
            c.finish(next(epochs))
    end, codes, gauge = time.time() + 40, Counter(), []

    def repeat(work):
        def loop():
            for i in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
                work(i)

        threading.Thread(target=loop, daemon=True).start()

    if "--control" not in sys.argv:
        repeat(
            lambda i: (
                c.request(0, "PUT", f"/v1/inputs/links/batches/l/{i}", "from,to,delta\n1,2,1\n"),
                time.sleep(0.1),
            )
        )
    repeat(
        lambda _: (
            time.sleep(random.random()),
            gauge.extend(
                map(int, re.findall(r"^tidewater_short_of_memory\S* (\d)", c.request(0, "GET", "/metrics")[1], re.M))
            ),
        )
    )
    while time.time() < end:
        code = c.request(0, "PUT", f"/v1/inputs/sightings/batches/s/{n}", batch(n), 20)[0]
        n += code == 200
        codes[code] += 1
        c.finish(next(epochs))
        time.sleep(1)
if codes[429] < 3 * codes[200]:
    cannot_tell(f"sightings got {dict(codes)}")
verdict(
    sum(gauge) > len(gauge) / 2,
    f"sightings got {dict(codes)}; tidewater_short_of_memory was 1 in {sum(gauge)} of {len(gauge)} samples",
)
