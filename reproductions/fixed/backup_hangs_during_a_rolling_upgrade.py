#!/usr/bin/env python3
# Runs only when named.
"""A backup to a new folder never ends while a rolling upgrade from b7f5093d has a minority of new nodes.

All nodes see the folder, and there is no fault. The release's nodes never sign it, so the new node copies nothing.
They never take over its share either.

TIDEWATER_RELEASED must name the program of b7f5093d. With --control the folder has an earlier backup.
"""

import sys

from harness import product, verdict
from upgrades_harness import Site, released

with Site(3, "--workers", 3, "--epoch-every", "1s", program=released()) as site:
    site.events(0, site.put([(1, 2, 1)]))
    words = "backup", f"file://{site.folder}/store", "--to", ",".join(site.addresses())
    if "--control" in sys.argv:
        site.must(*words)
    site.must("upgrade", "--rolling", site.dir, program=product())
    site.restart(0, product())
    site.await_ready()
    # Enough for every node to get a share.
    site.events(0, max(site.put([(1, it, 1)]) for it in range(3, 830)))
    code, said = site.command(*words, program=product(), timeout=60)
    verdict(code == 0, f"{'it had not ended after 60 s' if code is None else f'exit code {code}'}: {said}")
