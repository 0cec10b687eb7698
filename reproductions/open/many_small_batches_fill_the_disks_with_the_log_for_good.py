#!/usr/bin/env python3
# Runs only when named.
"""A thousand producers send one-row batches into one manual epoch, fewer than the million that it may have.

Each of three nodes has a tmpfs of 200 MiB: the 136 that are set aside, and more than the six times its peak of
fragments that the manual asks for. The ledger's snapshot of the batches' records then takes the room that a checkpoint
needs, or does not fit at all. Closing the epoch does not help, and every batch is refused from then on, with a graph of
1,000 links. No fault is injected. `--control` sends 500,000 such rows, 100 to a batch. """

import os
import re
import sys
import time

from harness import cannot_tell, csv, run, verdict, within
from stress_harness import CONTROL, Aged, flood

# A snapshot is due after 4,096 entries of the log, so the batches go on until they are refused.
ROWS, STEP, EACH = (500_000, 10_000, 100) if CONTROL else (900_000, 10_000, 1)
if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--inside"])


class Small(Aged):
    def start(self, node):
        self.data(node).mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", self.data(node))
        super().start(node)

    def kill(self, node):
        super().kill(node)
        run("umount", self.data(node))


def batch(first):
    rows = csv((row % 1000, row % 1000 + 1, 1) for row in range(first, first + EACH))
    return "PUT", f"/v1/inputs/links/batches/p{first % 1000}/{first}", "text/csv", rows


def reply_to_one_row():
    time.sleep(0.5)
    return cluster.request(0, "PUT", "/v1/inputs/links/batches/last/0", csv([(1, 2, 1)]), timeout=10)[0]


with Small(3, "--workers", 2, node_flags=("--memory", "4GiB", "--threads", "1")) as cluster:
    cluster.put(csv([(1, 2, 1)]))
    if not cluster.finish(0)[0]:
        cannot_tell("epoch 0 was not announced")
    taken, began = 0, time.time()
    for first in range(0, ROWS, STEP):
        counts = flood(cluster, [0, 1, 2], map(batch, range(first, first + STEP, EACH)), connections=192, seconds=12)
        taken += counts[200]
        if counts[200] < STEP // EACH and counts[429] + counts[503] > 200:
            break
        if time.time() - began > 150:
            cannot_tell(f"only {taken} batches were taken in 150 s")
    fragments = re.search(r"^tidewater_fragment_bytes\S* (\d+)", cluster.request(0, "GET", "/metrics")[1], re.M)
    cluster.finish(1, 10)
    time.sleep(5)
    took = within(40, lambda: reply_to_one_row() == 200)
    log = max((cluster.data(node) / "tidewater-log/log").stat().st_size for node in range(3)) >> 20
    fate = f"got {reply_to_one_row()} 45 s" if took is None else f"was taken {took + 5:.0f} s"
    sizes = f"{int(fragments[1]) / 2**20 if fragments else 0:.1f} MiB of fragments and a log of {log} MiB"
    verdict(took is not None, f"{taken} batches made {sizes}; one row {fate} after the close")
