#!/usr/bin/env python3
# Runs only when named.
"""Two years of payments, of which the last 90 days still link, are refused by a node with the memory that was advised.

The mapping and the limits are those of the guide to going live. With --recent, only those 90 days are sent.
"""

import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy
import polars
from harness import product, run, verdict
from limits_kit import Budgeted

PAYMENTS, DAYS = 4_000_000, 730
MAPPING = ["--link", "customer:customer=device:device,card:card", "--time", "ts", "--for", "90d"]

seeded = numpy.random.default_rng(1)
customers = seeded.integers(0, 80_000, PAYMENTS)
ages = numpy.linspace(DAYS * 86400, 3600, PAYMENTS).astype(int)
payments = polars.DataFrame(
    {
        "ts": numpy.datetime_as_string(numpy.datetime64(int(time.time()), "s") - ages, timezone="UTC"),
        "customer": customers,
        "device": customers + seeded.integers(0, 3, PAYMENTS) * 60_000,
        "card": 2 * customers + seeded.integers(0, 2, PAYMENTS),
    }
).select("ts", **{it: it[0] + polars.col(it).cast(polars.String) for it in ("customer", "device", "card")})

with tempfile.TemporaryDirectory() as folder:
    path = Path(folder, "payments.parquet")
    payments.tail(PAYMENTS * 89 // DAYS if "--recent" in sys.argv else PAYMENTS).write_parquet(path)
    size, unit = re.findall(r"a budget of ([\d.]+) (\w+)", run(product(), "load", path, *MAPPING, "--dry-run"))[0]
    mib = int(float(size) * {"MiB": 1, "GiB": 1024}[unit])
    flags = "--workers", 4, "--ids", "text", "--kinds", "customer,device,card"
    with Budgeted(1, mib, *flags, every="1s", threads=2) as cluster:
        cluster.fill("hub_limits", "kind,max_degree\ndevice,20\ncard,20\n")
        command, began = [product(), "load", path, *MAPPING, "--to", cluster.addresses], time.time()
        loaded = subprocess.run(command, capture_output=True, text=True, timeout=600)
        said = f"after {time.time() - began:.0f} s with {mib} MiB: {cluster.summary()} {loaded.stderr[-200:]!r}"
        verdict(loaded.returncode == 0 and cluster.peak() <= mib, said)
