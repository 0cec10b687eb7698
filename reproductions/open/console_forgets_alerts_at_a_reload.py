#!/usr/bin/env python3
# Runs only when named.
"""P140: raises one alert, closes 31 empty epochs (5 with --control), and reloads the console."""

from console_harness import CONTROL, console
from harness import Cluster, cannot_tell, verdict

with Cluster(3, "--workers", 4) as cluster:
    cluster.finish(cluster.put("account,value\n1,true\n", to="flags"))
    with console(cluster) as page:
        if page.locator("#alerts a").count() != 1:
            cannot_tell("the alert never appeared")
        for epoch in range(1, 6 if CONTROL else 32):
            cluster.finish(epoch)
        page.reload()
        page.wait_for_timeout(5000)
        shown = page.locator("#alerts a").count()
    verdict(shown == 1, f"{shown} of 1 alerts are shown after the reload")
