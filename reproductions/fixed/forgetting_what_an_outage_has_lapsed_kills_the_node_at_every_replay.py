#!/usr/bin/env python3
# Runs only when named.
"""A node of 384 MiB with text ids is down for a day. A producer then sends its backlog: sightings whose `until` fell
within the outage. They link nothing, but the node keeps them in case the clocks have leapt, and soon refuses input.
After 30 s of that it forgets them all in one epoch, for which nothing is reserved, and passes its budget.

The script kills it there, as a cgroup would, and starts it again, as a supervisor would. It dies at every replay.
With --control the same sightings lapsed just before the outage. With --real the clock is left alone, and the node is
truly down for five minutes.
"""

import sys
import threading
import time

from fraud_kit import Outage
from harness import logs_in, verdict, within

BUDGET_MIB, BACKLOG = 384, 1_500_000
kills, is_over = [], False


def supervise():
    while not is_over:
        if site.peak_mib() > BUDGET_MIB:
            kills.append(time.time())
            site.kill(0)
            site.start(0)
        time.sleep(0.01)


def announced():
    status, text = site.request(0, "GET", "/v1/status")
    return int(text.split('"announced_epoch":')[1].split(",")[0]) if status == 200 else -1


with Outage("text", BUDGET_MIB) as site:
    inside, before = site.return_after_a_day(300 if "--real" in sys.argv else None)
    supervisor = threading.Thread(target=supervise, daemon=True)
    supervisor.start()
    deadline = time.time() + 200
    while site.rows < BACKLOG and not kills and time.time() < deadline:
        if not site.takes_backlog(before if "--control" in sys.argv else inside):
            time.sleep(0.2)
    was_forgotten = "is being forgotten" in logs_in(site.folder)
    wanted = site.get("/v1/status")["open_epoch"] + 5
    took = within(40, lambda: announced() >= wanted)
    is_over = True
    supervisor.join()
outcome = "no epoch in 40 s" if took is None else f"epochs went on after {took:.0f} s"
figure = (
    f"{site.rows} sightings taken; forgotten: {was_forgotten}; killed {len(kills)} times for passing {BUDGET_MIB} MiB"
)
verdict(not kills and took is not None, f"{figure}; {outcome}")
