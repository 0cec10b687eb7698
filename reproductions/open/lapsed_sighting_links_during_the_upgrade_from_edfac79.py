#!/usr/bin/env python3
# Runs only when named.
"""An epoch that today's nodes close during their trial after edfac79 has no time, so a lapsed sighting links its pair.

A cluster of edfac79 with 800,000 links is upgraded as the changelog says. As soon as every new node answers `/readyz`
with 200, a producer flags account 1, reports a sighting of 1 and 2 that ended in 2020, and closes the epoch. Account 2
must stay out of the flagged ring. It needs the program of edfac79, in TIDEWATER_RELEASED or in `edfac79/` beside
today's.

`--control` first waits until `status` no longer speaks of a trial.
"""

import random
import sys

from harness import cannot_tell, product, verdict, within
from upgrades_harness import Site, released

with Site(3, "--epoch-every", "manual", "--workers", 4, program=released()) as site:
    for _ in range(4):
        site.put([(random.randrange(10, 10**6), random.randrange(10, 10**6), 1) for _ in range(200_000)])
    for epoch in range(20):
        site.close(epoch)
        site.events(epoch, epoch, seconds=60)
        if epoch > 1 and site.command("upgrade", site.dir, "--keep-open", program=product())[0] == 0:
            break
    for node in range(3):
        site.processes.pop(node).wait(30)
    for node in range(3):
        site.start(node, product())
    if site.await_ready() is None:
        cannot_tell("the new nodes did not become ready")
    if "--control" in sys.argv:
        within(60, lambda: not site.status()["fence_reason"])
    print("when every node was ready, status said:", site.status()["fence_reason"])
    site.put([(1, "true")], "flags")
    epoch = site.put([(1, 2, "2020-01-01T00:00:00Z")], "sightings")
    site.close(epoch)
    site.events(epoch, epoch, seconds=60)
    alerts = site.get(f"/v1/alerts/{epoch}")
    joined = alerts["rings"][0]["joined"]
    verdict(
        joined == ["1"], f"epoch {epoch} has closed_at {alerts['closed_at']}, and its alert names the accounts {joined}"
    )
