#!/usr/bin/env python3
# Needs 6 GiB.
# Runs only when named.
"""Five nodes take a million sightings of one device, and then refuse every row until those lapse.

One worker keeps them all, and its node reserved for the whole cluster's part of the lapse.
With --limit, a hub limit cuts the device.
"""

import sys
import time

import polars
from harness import Cluster, cannot_tell, verdict
from recovery_harness import offer

SIGHTINGS, ROWS, DEVICE = 1_000_000, 20_000, 10**9

with Cluster(5, "--workers", 10, environment={"TIDEWATER_MEMORY": "1GiB"}) as cluster:
    if "--limit" in sys.argv and not offer(cluster, "hub_limits", "kind,max_degree\n*,1000\n", seconds=15):
        cannot_tell("the limit was refused")
    for epoch in range(2):
        cluster.finish(epoch)
    for sent in range(0, SIGHTINGS, ROWS):
        rows = polars.DataFrame({"from": range(sent, sent + ROWS), "to": DEVICE, "until": "2099-01-01T00:00:00Z"})
        if not offer(cluster, "sightings", rows.write_csv(), seconds=15):
            # Refusing the last of them is how a cut device leaves room for other input.
            if "--limit" in sys.argv and sent > SIGHTINGS // 2:
                break
            cannot_tell(f"only {sent} sightings were taken")
    # The workers take some epochs to survey the new ring.
    if not all(cluster.finish(epoch)[0] for epoch in range(2, 28)):
        cannot_tell("the sightings were not announced")
    time.sleep(3)
    is_taken = offer(cluster, "links", "from,to,delta\n90000001,90000002,1\n")
verdict(is_taken, f"one more link was {'taken' if is_taken else 'refused'}")
