#!/usr/bin/env python3
"""One account's links come and go, so the workers that have it use up their share of `keep_bytes` before the others.
The flags are then exported as of an epoch well before `oldest_epoch`, which should get `410`.

The export reads one worker after another, and sent `200` once the first had answered. It then broke off at every
attempt, as it would in a fault, and the command said to check that a majority of nodes is up. That did not happen if
the first worker was a busy one, so up to three clusters are tried. `--control` exports the latest epoch.
"""

import sys
import time

from harness import Cluster, cannot_tell, csv, verdict

EPOCHS = 120
ASKED = EPOCHS if "--control" in sys.argv else 5

for _ in range(3):
    with Cluster(1, "--workers", 8, "--keep-bytes", "1MiB") as cluster:
        cluster.put(csv(((account, "true") for account in range(10_000, 10_200)), "account,value"), "flags")
        # A first load would be spread evenly.
        cluster.finish(cluster.put(csv((account, account + 1, 1) for account in range(20_000, 20_400, 2))))
        cluster.put(csv((1, account, 1) for account in range(2, 1000)))
        for epoch in range(EPOCHS + 1):
            cluster.finish(cluster.put(csv((1, account, (-1) ** epoch) for account in range(2, 1000))))
        time.sleep(1.5)
        if cluster.insist("GET", "/v1/status")["oldest_epoch"] < 20:
            cannot_tell("too many epochs are kept")
        replies = [cluster.request(0, "GET", f"/v1/outputs/flags?epoch={ASKED}", timeout=30)[0] for _ in range(10)]
    if None in replies:
        verdict(False, f"{replies.count(None)} exports of 10 broke off, with no fault")
verdict(True, "every export got a whole reply")
