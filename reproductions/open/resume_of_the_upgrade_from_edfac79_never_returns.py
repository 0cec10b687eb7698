#!/usr/bin/env python3
# Runs only when named.
"""With tokens, `resume` during the trial after edfac79 calls the upgrade off, but hangs and never says so.

A cluster of edfac79 with credentials and 800,000 links is handed over to today's program, and `resume` is run as the
new nodes start. It must succeed, or leave the upgrade alone. It needs the program of edfac79, in TIDEWATER_RELEASED or
in `edfac79/` beside today's.

`--control` uses a cluster without credentials.
"""

import random
import sys

from harness import cannot_tell, product, verdict, within
from upgrades_harness import Site, released

with Site(3, "--epoch-every", "manual", "--workers", 4, program=released(), secure="--control" not in sys.argv) as site:
    for _ in range(4):
        site.put([(random.randrange(10**6), random.randrange(10**6), 1) for _ in range(200_000)])
    for epoch in range(20):
        site.close(epoch)
        site.events(epoch, epoch, seconds=60)
        if epoch > 1 and site.command("upgrade", site.dir, "--keep-open", program=product())[0] == 0:
            break
    for node in range(3):
        site.processes.pop(node).wait(30)
    for node in range(3):
        site.start(node, product())
    within(30, lambda: site.request(0, "GET", "/v1/build")[0] == 200)
    code, said = site.command("resume", site.dir, program=product(), timeout=45)
    if within(15, lambda: all(it.poll() for it in site.processes.values())) is None:
        cannot_tell("the trial had passed before `resume` came")
    verdict(
        code == 0,
        f"the upgrade was called off, and `resume` {'had not ended after 45 s' if code is None else f'said: {said}'}",
    )
