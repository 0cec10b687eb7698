#!/usr/bin/env python3
# Runs only when named.
"""A node of 512 MiB is at 80% of its limit. 96 producers run one epoch ahead: each offers a pinned batch, and sleeps
after a 429. None of those is taken, but the node held them all, and counted that memory as used.
So tiny batches for the open epoch got `429 memory is short` (P79). With --control nobody runs ahead."""

import sys
import threading
import time

from harness import verdict
from limits_kit import Budgeted

MIB, PRODUCERS = 512, 0 if "--control" in sys.argv else 96


def rows(first, count):
    return ("from,to,delta\n" + "".join(f"{2 * i},{2 * i + 1},1\n" for i in range(first, first + count))).encode()


def needed():
    return cluster.any_status()["memory"]["needed_bytes"] >> 20


def run_ahead(producer):
    sequence = 0
    while not is_over:
        path = f"/v1/inputs/links/batches/ahead{producer}/{sequence}?epoch={epoch + 1}"
        if cluster.request(0, "PUT", path, body, timeout=60)[0] == 200:
            sequence += 1
            taken.append(producer)
        else:
            time.sleep(1)


with Budgeted(1, MIB, "--workers", "2", threads=1) as cluster:
    count, is_over, taken, refusals = 0, False, [], []
    while needed() < 0.8 * 0.75 * MIB:
        cluster.fill("links", rows(count, 25_000))
        count += 25_000
        cluster.close()
        time.sleep(0.3)
    time.sleep(3)
    before, epoch, body, most = needed(), cluster.any_status()["open_epoch"], rows(10**9, 30_000), 0
    for producer in range(PRODUCERS):
        threading.Thread(target=run_ahead, args=(producer,), daemon=True).start()
    time.sleep(2)
    for number in range(30):
        if not cluster.takes("links", rows(count + 100 * number, 100)):
            refusals.append(cluster.refusal)
        most = max(most, needed())
        time.sleep(0.5)
    is_over = True
figure = f"{len(refusals)} of 30 batches of 100 rows for the open epoch refused; {len(taken)} taken ahead"
verdict(not refusals, f"{figure}; forecast {before} -> {most} MiB of 384; {refusals[:1]}")
