#!/usr/bin/env python3
# Runs only when named.
"""With no fault, the first epoch of a new cluster can be announced with `closed_at: null`, if it is closed as soon as
the cluster has formed. Only an earlier release's epochs may lack a time. It is a race, so this forms up to 40 clusters.

With --control, the close is asked for 2 s after `form`.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from backups_harness import Site
from harness import verdict

is_control = "--control" in sys.argv
tries = 10 if is_control else 40


def close_at_once(site):
    deadline = time.time() + 30
    while site.request(0, "POST", "/v1/epochs/0/close")[0] != 200 and time.time() < deadline:
        pass


for attempt in range(1, tries + 1):
    with Site(1 if attempt % 2 else 3, "--workers", 2) as site, ThreadPoolExecutor() as pool:
        if is_control:
            site.form()
            time.sleep(2)
        closing = pool.submit(close_at_once, site)
        site.form()
        closing.result()
        if site.finish(0)[0]["closed_at"] is None:
            verdict(False, f"try {attempt}, {site.size} nodes: epoch 0 is announced with closed_at null")
verdict(True, f"all {tries} first epochs had a time")
