#!/usr/bin/env python3
# Runs only when named.
"""A rolling upgrade, done as docs/upgrades.md says and with no fault, stops all announcements for good.

Three nodes with one replica hold a state that fits on a bare majority, but not on one node, as the sizing rules allow.
A producer sends 20,000 changes a second. The nodes are restarted in the printed order with a build of the same code. At
the second restart the old build has too few nodes to compute. If the checkpoint then covers every announced epoch, as
it does for much of each second under this load, the new build has no epoch to match, and neither build ever announces.

The second restart is timed for such a moment. `--untimed` leaves that to chance. `--crash` gives the nodes ample
memory, and kills the last old node at that restart instead, which leaves a majority that all runs the new build.
`--control` gives the nodes ample memory and kills none. """

import json
import os
import random
import signal
import sys
import threading
import time

from harness import cannot_tell, csv, verdict, within
from upgrades_harness import Site

CRASH = "--crash" in sys.argv
TIGHT = not CRASH and "--control" not in sys.argv
if TIGHT:
    os.environ["TIDEWATER_MEMORY"] = "400MiB"
links, is_full, done = [], threading.Event(), threading.Event()


def produce(site):
    while not done.is_set():
        began = time.time()
        gone = [(*links.pop(), -1) for _ in range(10_000 * is_full.is_set())]
        new = [(random.randrange(10**9), random.randrange(10**9)) for _ in range(20_000 - len(gone))]
        links[:0] = new
        body, path = csv(gone + [(*it, 1) for it in new]), f"/v1/inputs/links/batches/p/{next(site.sequence)}"
        while not done.is_set() and site.ask("PUT", path, body, seconds=0)[0] != 200:
            is_full.set()
            done.wait(0.5)
        done.wait(began + 1 - time.time())


def fullness(site):
    metrics = dict(line.split()[:2] for line in site.request(0, "GET", "/metrics")[1].splitlines() if "memory" in line)
    return float(metrics["tidewater_memory_needed_bytes"]) / float(metrics["tidewater_memory_limit_bytes"])


def is_all_saved(site):
    status = site.status()
    return (status["checkpoint"] or {}).get("epoch") == status["open_epoch"] - 1


with Site(3, "--workers", 6, "--keep", "0s") as site:
    new, producer = site.other_build(), threading.Thread(target=produce, args=[site], daemon=True)
    producer.start()
    try:
        within(
            60, lambda: time.sleep(0.5) or is_full.is_set() or (fullness(site) > 0.8 if TIGHT else len(links) > 400_000)
        )
        is_full.set()
        share = sum(time.sleep(0.07) or is_all_saved(site) for _ in range(100))
        reply = json.loads(site.must("upgrade", "--rolling", "--json", site.dir, program=new))
        first, second, last = reply["rollout"]["nodes_to_restart"]
        site.restart(first, new)
        if site.await_ready(40) is None:
            cannot_tell("the first node did not become ready")
        if "--untimed" in sys.argv:
            time.sleep(10 + random.random())
        elif within(40, lambda: not is_all_saved(site)) is None or within(40, lambda: is_all_saved(site)) is None:
            cannot_tell("the checkpoint never covered the latest epoch")
        if CRASH:
            site.stop(last, signal.SIGKILL)
        site.restart(second, new)
        epoch = site.status()["open_epoch"]
        heard, status = site.events(epoch, epoch, seconds=60), site.status()
    finally:
        done.set()
        producer.join()
    print(f"{len(links)} links; the checkpoint covered every announced epoch {share}% of the time")
    print("status:", (status["rollout"] or {}).get("step"))
    verdict(heard, f"epoch {epoch} was {'' if heard else 'NOT '}announced within 60 s of the second restart")
