#!/usr/bin/env python3
# Runs only when named.
"""A node of 256 MiB is down for a day. A producer then sends its backlog: sightings whose `until` fell within the
outage. They link nothing, but the node keeps them in case the clocks have leapt, and soon refuses more. The runbook
says that it forgets them once input has been refused for 30 s.

But another producer sets one flag every 5 s. Each of those fits, and starts the 30 s again. So the backlog is refused
until the leap ends by itself, while no sighting is in force. With --control the same sightings lapsed just before the
outage. With --alone nobody sends flags.
"""

import sys
import time

from fraud_kit import Outage
from harness import logs_in, verdict

BACKLOG, PATIENCE = 3_000_000, 75

with Outage("numbers", 256) as site:
    inside, before = site.return_after_a_day()
    taken_at, flagged_at, flags = time.time(), 0, 0
    while site.rows < BACKLOG and time.time() - taken_at < PATIENCE:
        if site.takes_backlog(before if "--control" in sys.argv else inside):
            taken_at = time.time()
        else:
            time.sleep(0.2)
        if time.time() - flagged_at > 5 and "--alone" not in sys.argv:
            path, flagged_at = f"/v1/inputs/flags/batches/analyst/{next(site.sequence)}", time.time()
            flags += site.request(0, "PUT", path, "account,value\n1,true\n")[0] == 200
    status = site.get("/v1/status")
    in_force = len(site.export("sightings", status["announced_epoch"]))
    print(
        f"{flags} flags taken; checkpoint {status['checkpoint']}; memory {status['memory']}; "
        f"last reply {site.reply[:240]}"
    )
    was_forgotten = "is being forgotten" in logs_in(site.folder)
figure = f"{site.rows} of {BACKLOG} sightings taken, and then none for {time.time() - taken_at:.0f} s"
verdict(site.rows == BACKLOG, f"{figure}; {in_force} in force; forgotten: {was_forgotten}")
