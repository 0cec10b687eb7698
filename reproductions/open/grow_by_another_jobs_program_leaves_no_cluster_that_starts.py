#!/usr/bin/env python3
# Runs only when named.
"""A lone node runs the shipped job `hops`. Its operator types `tidewater grow ...`, as docs/operating.md gives it. That
says "Made cluster ..., with everything that ... had", and shuts the old folder for good. But the new folders are
stamped as the rings job's, so `hops` refuses them, and the rings program cannot run their state either.

The program `hops` must be beside `tidewater`. With --control, `hops grow` is run.
"""

import os
import subprocess
import sys
from pathlib import Path

from backups_harness import Site
from harness import product, verdict, within

rings = product()
os.environ["TIDEWATER"] = hops = str(Path(rings).with_name("hops"))
with Site(1, "--workers", 2) as site:
    site.form().epoch()
    site.kill(0)
    new, site.binary = site.folder / "new", hops if "--control" in sys.argv else rings
    grown = site.command("grow", site.folder / "c", site.data(0), new, "--nodes", 3, "--port", site.port + 10)
    print((grown.stdout or grown.stderr).splitlines()[0])
    site.binary = hops
    if grown.returncode:
        site.start(0)
        verdict(site.status()["announced_epoch"] == 0, "`grow` refused, and the old node still runs")
    site.port += 10
    for node in range(3):
        words = [hops, "node", "--config", new / "cluster.toml", "--id", str(node), "--data", new / f"node-{node}"]
        with open(site.folder / "new.log", "a") as log:
            site.processes[node] = subprocess.Popen(words, stdout=log, stderr=log)
    within(30, lambda: site.processes[0].poll() is not None or site.request(0, "GET", "/v1/status")[0] == 200)
    if site.processes[0].poll() is not None:
        verdict(False, (site.folder / "new.log").read_text().splitlines()[-1].replace(str(site.folder), "..."))
    verdict(site.epoch()["epoch"] == 1, "the grown cluster goes on")
