#!/usr/bin/env python3
"""The clocks of two nodes of three are a year ahead for two seconds, as after one bad answer of a shared time server.
They are then right again, and all nodes are restarted.

`closed_at` never decreases, so it stays a year ahead. A sighting that is good for 30 days then links nothing, a flagged
account's ring raises no alert, and neither `status` nor the logs say anything. `--control` moves only one clock.
"""

import datetime
import time

from harness import cannot_tell, csv, verdict, within
from stress_harness import CONTROL, Aged, shifted_clock

cluster = Aged(3, "--workers", 3, every="1s")
environment = shifted_clock(switch := cluster.folder / "clock")
cluster.environments = dict.fromkeys(range(1 if CONTROL else 2), environment)
with cluster:
    cluster.put(csv([(1, "true")], "account,value"), "flags")
    for ahead in (365 * 86400, 0):
        switch.write_text(str(ahead))
        time.sleep(2.5)
    for step in (cluster.kill, cluster.start):
        for node in range(3):
            step(node)
    until = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=30)
    epoch = cluster.put(csv([(1, 2, until.isoformat())], "from,to,until"), "sightings")
    if within(30, lambda: ((cluster.status() or {}).get("announced_epoch") or 0) >= epoch + 3) is None:
        cannot_tell("the sighting's epoch was not announced")
    found, warning = cluster.insist("GET", f"/v1/accounts/2?epoch={epoch}"), cluster.status()["warning"]
    alerts = len(cluster.insist("GET", f"/v1/alerts/{epoch}")["rings"])
    verdict(
        found["size"] == 2 or warning,
        f"with right clocks, epoch {epoch} closed at {found['closed_at']}: ring of {found['size']}, {alerts} alerts, warning {warning}",  # noqa: E501
    )
