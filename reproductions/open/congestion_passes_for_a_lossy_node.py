#!/usr/bin/env python3
# Racy: which connections lose the most is a matter of luck.
"""Five sound nodes share one full link with a short queue, and some lose their workers for being lossy.

When the network is too slow for the load, "there is no election and no new generation". Here all
traffic shares 50 Mbit/s and a queue of 60 KB, which drops what does not fit. No node is worse off than another.
With --control the queue holds 4 MB. Needs root, unshare, ip and tc.
"""

import itertools
import os
import random
import sys
import threading
import time

from harness import Cluster, csv, run, verdict

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
run("ip", "link", "set", "lo", "up", "mtu", 1500)
rng, queue = random.Random(1), "4m" if "--control" in sys.argv else "60k"


def produce(name):
    for sequence in itertools.count():
        rows = csv((rng.randrange(10**5), rng.randrange(10**5), 1) for _ in range(5000))
        cluster.request(rng.choice([2, 3, 4]), "PUT", f"/v1/inputs/links/batches/{name}/{sequence}", rows, 10)
        time.sleep(0.15)


with Cluster(5, "--workers", 10, environment={"TIDEWATER_MEMORY": "2GiB"}) as cluster:
    cluster.finish(0)
    run("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "50mbit", "burst", "32k", "limit", queue)
    for name in "pq":
        threading.Thread(target=produce, args=[name], daemon=True).start()
    began = time.time()
    while time.time() < began + 60:
        status = cluster.insist("GET", "/v1/status")
        for reason in (it["reason"] for it in status["generations"] if "loses packets" in it["reason"]):
            verdict(False, f"after {time.time() - began:.0f} s: {reason}")
        cluster.request(4, "POST", f"/v1/epochs/{status['open_epoch']}/close", timeout=5)
        time.sleep(1)
verdict(True, "no node was taken for lossy in 60 s")
