#!/usr/bin/env python3
# Runs only when named.
"""In a rolling upgrade, one crash stops all announcements, though the majority runs one build and has a working
replica.

Three nodes have two replicas. The first node in the printed order gets the new build, passes its trial, and takes over
alone. It is then killed. The other two go on computing every epoch with the old build, but may not announce.

`--control` kills the last node in the order instead.
"""

import json
import signal
import sys

from harness import cannot_tell, verdict
from upgrades_harness import Site

with Site(3, "--epoch-every", "300ms", "--workers", 4, "--replicas", 2) as site:
    new = site.other_build()
    site.put([(1, 2, 1)])
    site.events(5, 5)
    order = json.loads(site.must("upgrade", "--rolling", "--json", site.dir, program=new))["rollout"][
        "nodes_to_restart"
    ]
    site.restart(order[0], new)
    if site.await_ready() is None:
        cannot_tell("the upgraded node did not become ready")
    site.stop(order[-1 if "--control" in sys.argv else 0], signal.SIGKILL)
    epoch = site.status()["open_epoch"]
    heard = site.events(epoch, epoch, seconds=60)
    print("nodes:", [(it["id"], it["state"], f"{it['workers']} workers") for it in site.status()["nodes"]])
    verdict(heard, f"epoch {epoch} was {'' if heard else 'NOT '}announced within 60 s of the crash")
