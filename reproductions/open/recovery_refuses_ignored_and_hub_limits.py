#!/usr/bin/env python3
# Runs only when named.
"""During a recovery, every node refuses a row of `ignored`, though few epochs wait.

Three nodes of 1 GiB hold 1.5 million links, in a third of their memory, on a timer of 1 s. A follower is killed and
started again, while one row is offered to every live node again and again. With --control the rows are of `flags`.
"""

import sys
import time

from harness import cannot_tell, verdict, within
from limits_kit import Budgeted

LINKS, STEP, to = 1_500_000, 100_000, "flags" if "--control" in sys.argv else "ignored"
ROW, refused = f"account,value\n{10**9},true\n", []
with Budgeted(3, 1024, "--workers", 6, every="1s") as cluster:

    def offer(label, seconds):
        began = time.time()
        while time.time() < began + seconds:
            if all(
                not cluster.takes(to, ROW, 0, node) and "no workers ready" in cluster.refusal
                for node in cluster.alive()
            ):
                status = cluster.any_status()
                if (waiting := status["open_epoch"] - status["announced_epoch"] - 1) <= 20:
                    refused.append((label, round(time.time() - began, 1), waiting))
            time.sleep(0.02)

    for at in range(0, LINKS, STEP):
        cluster.fill("links", "from,to,delta\n" + "".join(f"{2 * i},{2 * i + 1},1\n" for i in range(at, at + STEP)))
    within(60, lambda: (cluster.any_status().get("checkpoint") or {}).get("bytes", 0) > 30 << 20)
    offer("no fault", 3)
    if refused:
        cannot_tell(f"the row is refused with no fault: {cluster.refusal}")
    print("before:", cluster.summary())
    cluster.kill(follower := (cluster.any_status()["leader"] + 1) % 3)
    offer("killed", 8)
    cluster.start(follower)
    offer("back", 20)
    print(
        f"all live nodes refused it {len(refused)} times (phase, seconds, closed epochs waiting):",
        refused[:: len(refused) // 8 + 1],
    )
    verdict(not refused, "input is acknowledged during a recovery, while at most 20 closed epochs wait")
