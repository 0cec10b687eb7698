#!/usr/bin/env python3
# Runs only when named.
"""8 disks of 16 are enough for a salvage. Seven nodes were paused for a while, returned, and have long been ready.

--control leaves the absence out. `--away N` has N nodes away, and `--later S` waits S seconds after their return.
"""

import argparse
import signal
import subprocess
import time

from harness import cannot_tell, csv, run, verdict, within
from stress_harness import Aged

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--away", type=int, default=7)
parser.add_argument("--later", type=int, default=10)
options = parser.parse_args()

with Aged(16, "--workers", 8, "--replicas", 1, every="1s") as cluster:
    within(60, cluster.is_ready)
    status = cluster.status()
    spares = [it["id"] for it in status["nodes"] if it["id"] not in (0, status["leader"])]
    away = spares[: options.away]
    for node in [] if options.control else away:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    paused = {node: cluster.processes.pop(node) for node in away if not options.control}
    time.sleep(5)
    for it in range(400):
        cluster.put(csv([(2 * 10**9 + it, 10**9, 1)]))

    def saved() -> int:
        return ((cluster.status() or {}).get("checkpoint") or {}).get("epoch", -1)

    for first in range(0, 1_000_000, 100_000):
        cluster.put(csv((it, it // 50 * 50, 1) for it in range(first, first + 100_000)))
    # A backup makes the cluster save a checkpoint now, and not some minutes later.
    addresses = ",".join(f"127.0.0.1:{cluster.port + node}" for node in cluster.processes)
    run(cluster.binary, "backup", f"file://{cluster.folder}/store", "--to", addresses)
    if within(60, lambda: saved() >= 0) is None:
        cannot_tell("no checkpoint was saved")
    time.sleep(3)
    for node, process in paused.items():
        cluster.processes[node] = process
        process.send_signal(signal.SIGCONT)
    if within(60, cluster.is_ready) is None:
        cannot_tell("the nodes did not become ready")
    first = saved()
    for second in range(options.later):
        cluster.put(csv([(10**9 + second, 10**9, 1)]))
        time.sleep(1)
    print(f"all ready: {cluster.is_ready()}; checkpoints of epochs {first}, then {saved()}")
    for node in list(cluster.processes):
        cluster.kill(node)
    disks = away + [it for it in range(16) if it not in away][: 8 - len(away)]
    new = cluster.folder / "new"
    subprocess.run([cluster.binary, "init", new, "--nodes", "1", "--workers", "8"], check=True, capture_output=True)
    done = subprocess.run([cluster.binary, "salvage", new, *map(cluster.data, disks)], capture_output=True, text=True)
    verdict(done.returncode == 0, f"a salvage of the disks {disks} said {(done.stdout + done.stderr)[:420]!r}")
