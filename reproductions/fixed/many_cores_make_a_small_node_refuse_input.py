#!/usr/bin/env python3
# Needs 4 GiB.
# Needs 32 cores.
"""Three nodes of 1 GiB refused a load for good if they saw 32 cores, though they took it if they saw 16.

They were using about 400 MiB each by then, much of it kept by the allocator for idle threads. There is no fault.
With --control they are kept to 16 cores.
"""

import json
import os
import subprocess
import sys

from harness import Cluster, cannot_tell, verdict, within

RECIPE, EPOCHS = ["--shape", "one-pair", "--scale", "0.001", "--rate", "100", "--epoch-every", "500ms"], 30
CORES = 16 if "--control" in sys.argv else 32

os.sched_setaffinity(0, range(CORES))
if len(os.sched_getaffinity(0)) < CORES:
    cannot_tell(f"it takes {CORES} cores")

with Cluster(3, "--workers", 6, environment={"TIDEWATER_MEMORY": "1GiB"}) as cluster:
    command = [cluster.binary, "bench", "--to", cluster.addresses, "--epochs", str(EPOCHS), *RECIPE, "--part"]
    producers = [subprocess.Popen([*command, f"{part}/2"], stdout=subprocess.DEVNULL) for part in range(2)]
    try:
        heard = []
        cluster.subscribe(0, 0, heard)
        while (count := len(heard)) <= EPOCHS:
            if within(60, lambda: len(heard) > count) is None:
                why = json.loads(cluster.request(0, "GET", "/v1/status")[1])["refusing_input"]
                verdict(False, f"epoch {count} has been stalled for 60 s: {why}")
    finally:
        [producer.kill() for producer in producers]
verdict(True, f"all {EPOCHS} epochs were announced")
