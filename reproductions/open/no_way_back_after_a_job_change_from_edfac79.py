#!/usr/bin/env python3
# Runs only when named.
"""A cluster of edfac79's `hops` is handed by `change-job` to a build of today's that cannot load its checkpoint. The
job halts, and docs/upgrades.md says that "the old program's `change-job` takes you back". But the folders have already
moved to format 16, so that is refused, and the old program no longer starts. Neither program can announce an epoch.

With --control, the new build is edfac79's `hops` under another hash, and the way back is taken from that.
"""

import shutil
import signal
import time

from harness import csv, verdict, within
from jobs_harness import CONTROL, build
from upgrades_harness import Site, released

old = str(released().with_name("hops"))
with Site(3, "--workers", 3, "--epoch-every", "manual", program=old) as site:
    if CONTROL:
        with open(new := shutil.copy(old, site.folder / "other"), "ab") as file:
            file.write(b"\0")
    else:
        [new] = build("hops_without_the_old_state")
    site.ask("PUT", "/v1/inputs/payments/batches/p/0", csv([(1, 2, 1), (2, 3, 1)]))
    site.ask("PUT", "/v1/inputs/flags/batches/p/1", "account,delta\n1,1\n")
    site.close(0)
    site.must("change-job", site.dir, *([] if CONTROL else ["--keep-open"]), program=new)
    for node in range(3):
        site.restart(node, new, how=signal.SIGKILL)
    within(10, lambda: site.get("/v1/build")["job_failure"])
    print("the failure:", site.get("/v1/build")["job_failure"])

    print("the old program's change-job:", *site.command("change-job", site.dir, timeout=30))
    time.sleep(2)
    for node in range(3):
        site.restart(node, how=signal.SIGKILL)
    site.ask("POST", "/v1/epochs/1/close", seconds=15)
    is_back = site.events(1, 1, seconds=15)
    verdict(
        is_back,
        "the old build announces again"
        if is_back
        else f"there is no way back: {site.log(0).splitlines()[-1].replace(str(site.folder), '')}",
    )
