#!/usr/bin/env python3
# Runs only when named.
"""An upgrade from release 0.3 changes an alert that was final, under the same chain.

A ring has 1,100 flagged members, so its alert's `flagged_members` is cut. Release 0.3 keeps the smallest, and
today's build keeps the newly flagged. The trial compares only digests, and the new build makes the alerts of every
epoch since the checkpoint again. It then serves its own in place of those that readers were given.

TIDEWATER_RELEASED must name the program of release 0.3. With --control the node is restarted with that program instead.
"""

import sys

from harness import cannot_tell, product, verdict
from upgrades_harness import Site, released

with Site(1, "--workers", 2, "--epoch-every", "manual", program=released()) as site:
    site.put([(1, it, 1) for it in (*range(2, 1200), 5000)])
    site.close(site.put([(it, "true") for it in range(1, 1100)], "flags"))
    site.close(site.put([(5000, "true")], "flags"))
    site.events(1, 1)
    before = site.get("/v1/alerts/1")
    if "--control" in sys.argv:
        site.restart(0)
    else:
        site.must("upgrade", site.dir, "--close", program=product())
        site.restart(0, product())
    if site.await_ready() is None:
        cannot_tell("the node did not become ready")
    after = site.get("/v1/alerts/1")
    old, new = (set(it["rings"][0]["flagged_members"]) for it in (before, after))
    verdict(before == after, f"the alert of epoch 1 has lost {sorted(old - new)} and gained {sorted(new - old)}")
