#!/usr/bin/env python3
# Runs only when named.
"""One node of 16 is paused as a checkpoint is saved, comes back, and is ready. Later half of the disks are lost. The
runbook says that 8 of 16 can be salvaged, but the node has never rebuilt its fragments of that checkpoint.

With --control, the node is not paused.
"""

import json
import random
import re
import signal
import subprocess
import sys
import time

import harness
from harness import Cluster, csv, within

with Cluster(16, "--workers", 8, "--replicas", 2, environment={"TIDEWATER_MEMORY": "1GiB"}) as cluster:

    def status():
        return cluster.insist("GET", "/v1/status")

    def await_ready():
        if within(90, lambda: all(cluster.request(it, "GET", "/readyz")[0] == 200 for it in range(16))) is None:
            harness.cannot_tell("not every node became ready")

    await_ready()
    for epoch in range(130):
        cluster.put(csv((random.randrange(10**6), random.randrange(10**6), 1) for _ in range(100_000)))
        if within(1, lambda it=epoch: status()["checkpointing"] == it) is not None:
            break
        cluster.finish(epoch)
    savers, seen = re.findall(r"generation (\d+) is to save", harness.logs_in(cluster.folder)), status()
    if not savers:
        harness.cannot_tell("no checkpoint came due")
    other = next(it for it in seen["generations"] if it["generation"] != int(savers[-1]))
    away = next(it for it in other["nodes"] if it != seen["leader"])
    process = cluster.processes.pop(away)
    try:
        if "--control" not in sys.argv:
            process.send_signal(signal.SIGSTOP)
        cluster.finish(epoch)
        if within(40, lambda: (status()["checkpoint"] or {}).get("epoch") == epoch) is None:
            harness.cannot_tell(f"no checkpoint of epoch {epoch} was saved: {status()}")
        for account in range(900):
            cluster.put(csv([(account, account + 1, 1)]))
        time.sleep(5)
    finally:
        process.send_signal(signal.SIGCONT)
        cluster.processes[away] = process
    await_ready()
    time.sleep(20)
    await_ready()
    for node in range(16):
        cluster.kill(node)

    survivors = [away, *[it for it in range(16) if it != away][:7]]
    harness.run(cluster.binary, "init", cluster.folder / "new", "--nodes", 3, "--workers", 8, "--epoch-every", "manual")
    salvage = [cluster.binary, "salvage", cluster.folder / "new", *map(cluster.data, survivors), "--json"]
    done = subprocess.run(salvage, capture_output=True, text=True)
    if done.returncode:
        harness.verdict(False, done.stderr.strip())
    report = json.loads(done.stdout)
    harness.verdict(not report["lost_checkpoint"], f"8 disks gave the checkpoint of epoch {report['checkpoint_epoch']}")
