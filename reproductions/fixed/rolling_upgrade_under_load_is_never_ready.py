#!/usr/bin/env python3
# Runs only when named.
"""Under a steady load, a rolling upgrade from release b7f5093d never gets past its first node.

There is no fault. The cluster takes 20,000 rows a second, and closes an epoch each second. The release saves every
epoch or two, so its checkpoint keeps covering the latest epoch for a moment. Each such moment makes the new node
unready for 5 s more, and the manual says to wait for `/readyz` before the next restart. The operator first looks 12 s
after a restart: before the old build saves again, the node can be ready for a moment.

TIDEWATER_RELEASED names the program of that release.

--control: 40 rows a second. --from-today: the full load, but the old build is today's too.
"""

import random
import sys
import threading
import time

from harness import csv, product, verdict
from upgrades_harness import Site, released

rows = 10 if "--control" in sys.argv else 5000
old = product() if "--from-today" in sys.argv else released()
with Site(3, "--workers", 4, "--epoch-every", "1s", program=old) as site:
    new = site.other_build()
    site.put([(it, "true") for it in range(50)], "flags")

    def produce() -> None:
        while site.processes:
            began = time.time()
            body = csv(
                [(random.randrange(10**5), random.randrange(10**5), random.choice([1, -1])) for _ in range(rows)]
            )
            site.ask("PUT", f"/v1/inputs/links/batches/p/{next(site.sequence)}", body)
            time.sleep(max(0, began + 0.25 - time.time()))

    threading.Thread(target=produce, daemon=True).start()
    site.events(0, 25, seconds=60)
    site.must("upgrade", "--rolling", site.dir, program=new)
    for node in site.ids():
        first = site.status()["announced_epoch"]
        site.restart(node, new)
        time.sleep(12)
        took = site.await_ready(60)
        if took is None:
            epochs = site.status()["announced_epoch"] - first
            print(site.must("status", "--to", site.addresses()[node]))
            said = site.request(node, "GET", "/readyz")
            verdict(False, f"node {node} is not ready after 60 s and {epochs} epochs: {said}")
        print(f"node {node} was ready after {took:.1f} s")
    verdict(True, "all nodes were upgraded")
