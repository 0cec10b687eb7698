#!/usr/bin/env python3
"""Sends each shape until it is refused, in one epoch, and has a bare majority finish it within its memory.

    TIDEWATER=target/release/tidewater scripts/load_until_refused.py BUDGET_MIB EPOCH [SHAPE...]

It prints how many rows were taken and the nodes' peak, and exits with 1 if a peak is over the budget, or a digest is
wrong or missing. All of a shape's epochs are sent as one, so that shapes which begin empty have something to load.
"""

import itertools
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "reproductions"))
from harness import Cluster, digest, product, rings_of, run, within

BUDGET_MIB, EPOCH, ROWS = int(sys.argv[1]), int(sys.argv[2]), 10_000
SHAPES = sys.argv[3:] or re.findall(r"^ +- ([a-z-]+):", run(product(), "generate", "--help"), re.MULTILINE)


def load(cluster, shape):
    """Returns the rows that were acknowledged."""
    command = [product(), "generate", "--shape", shape, "--scale", str(BUDGET_MIB / 40_000), "--epochs", "12"]
    generator, taken = subprocess.Popen(command, stdout=subprocess.PIPE, text=True), []
    next(generator.stdout)
    while rows := [line.split(",", 1)[1] for line in itertools.islice(generator.stdout, ROWS)]:
        path, body = f"/v1/inputs/links/batches/p/{len(taken)}", "from,to,delta\n" + "".join(rows)
        if within(3, lambda: cluster.request(0, "PUT", path, body, timeout=60)[0] == 200 or time.sleep(0.1)) is None:
            break
        taken += rows
    generator.kill()
    return taken


def peak_mib(process):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10


has_failed = False
for shape in SHAPES:
    with Cluster(3, "--workers", 6, environment={"TIDEWATER_MEMORY": f"{BUDGET_MIB}MiB"}) as cluster:
        for epoch in range(EPOCH):
            cluster.finish(epoch)
        taken = load(cluster, shape)
        cluster.kill(2)
        announcement, _ = cluster.finish(EPOCH)
        peak = max(map(peak_mib, cluster.processes.values()))
    sums = Counter()
    for row in taken:
        a, b, delta = map(int, row.split(","))
        sums[min(a, b), max(a, b)] += delta
    is_right = announcement and announcement["digest"] == digest(rings_of(sums))
    has_failed |= not is_right or peak > BUDGET_MIB
    print(f"{shape:14} {len(taken):9} rows, peak {peak:5} MiB, {'right' if is_right else 'WRONG'}", flush=True)
sys.exit(has_failed)
