#!/usr/bin/env python3
# Needs 8 GiB.
# Racy: a machine that is not busy recovers in time.
"""Under steady load, a node restarts during every checkpoint. On a busy machine a recovery can take over 30 s.

Promise 5: when faults stop and a majority is reachable, stalled epochs complete within 30 s. This took 32.6 s once,
at a load average of 119 on 32 cores.

Three nodes of one worker each run `payments` at scale 0.005, with 150,000 changes a second, which they keep up with.
One node at a time is killed and started again at once, as soon as a checkpoint is being saved. That goes on for 200 s.
The figures are the times from each restart until all epochs that had closed by then, and the next, were announced.
With --control the restarts come just after a checkpoint is sealed.
"""

import json
import subprocess
import sys
import time

from harness import Cluster, cannot_tell, json_lines, verdict, within, wrong_answer

RECIPE, SECONDS = ["--scale", "0.005", "--rate", "15", "--epochs", "1000"], 200


def status(cluster):
    time.sleep(0.05)
    replies = (cluster.request(node, "GET", "/v1/status", timeout=1) for node in range(3))
    return next((json.loads(text) for code, text in replies if code == 200), {})


def is_saving(now):
    return now.get("checkpointing") is not None and (now["announced_epoch"] or 0) >= now["checkpointing"]


with Cluster(3, "--workers", 3, environment={"TIDEWATER_MEMORY": "8GiB"}) as cluster:
    command = [cluster.binary, "bench", "--to", cluster.addresses, "--no-check", "--json", *RECIPE]
    record = cluster.folder / "record.jsonl"
    bench, heard, stalls = subprocess.Popen(command, stdout=record.open("w")), [], []
    try:
        cluster.subscribe(0, 0, heard)
        if within(120, lambda: len(heard) > 5) is None or status(cluster)["open_epoch"] > len(heard) + 1:
            cannot_tell("the cluster does not keep up with the load")
        began = time.time()
        while time.time() - began < SECONDS and max(stalls, default=0) <= 30:
            if within(150, lambda: is_saving(status(cluster))) is None:
                cannot_tell("no checkpoint was begun")
            if "--control" in sys.argv:
                within(60, lambda: not is_saving(status(cluster)))
            awaited, node = status(cluster)["open_epoch"], 1 + len(stalls) % 2
            cluster.kill(node)
            cluster.start(node)
            stalls.append(within(150, lambda: len(heard) > awaited) or 150)
    finally:
        bench.kill()
    checked = json_lines(subprocess.run([cluster.binary, "check", "--json", record], capture_output=True, text=True).stdout)
    if checked[-1]["wrong"]:
        wrong_answer(f"{checked[-1]['wrong']} digests")
verdict(max(stalls) <= 30, f"recoveries took {', '.join(f'{stall:.1f}' for stall in stalls)} s")
