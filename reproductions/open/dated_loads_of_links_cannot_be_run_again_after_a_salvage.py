#!/usr/bin/env python3
"""After a salvage that lacks a batch of links, the same dated loads cannot be run again.

Three days of links are loaded with --at. The second day's batch is damaged. The salvage does not reopen its epoch,
so that day's `load` is refused, since times cannot go back, and its links stay missing.

With --control the loads have no --at.
"""

import random
import sys

from backups_harness import Site
from harness import cannot_tell, csv, json_lines, verdict

DAYS = {day: [(random.getrandbits(60), random.getrandbits(60)) for _ in range(20)] for day in (1, 2, 3)}


def load_all(site: Site) -> str:
    for day in DAYS:
        at = [] if "--control" in sys.argv else ["--at", f"2026-01-0{day}T00:00:00Z"]
        done = site.command("load", old.folder / f"{day}.csv", *at, "--to", site.addresses, "--json")
        if done.returncode:
            return f"day {day}: {done.stderr.strip().splitlines()[-1]}"
    return str(json_lines(done.stdout)[-1]["digest"])


with Site(1, "--workers", 2) as old, Site(1, "--workers", 2) as new:
    for day, rows in DAYS.items():
        (old.folder / f"{day}.csv").write_text(csv(rows, "from,to"))
    before = load_all(old.form())
    old.kill(0)
    new.kill(0)
    for segment in (old.data(0) / "tidewater-fragments").iterdir():
        segment.write_bytes(segment.read_bytes().replace(DAYS[2][5][0].to_bytes(8, "little"), b"damaged!"))
    if not json_lines(new.must("salvage", new.folder / "c", old.data(0), "--json"))[-1]["missing_batches"]:
        cannot_tell("no batch is missing")
    new.data = lambda node: new.folder / f"c/node-{node}"
    new.start(0)
    new.status()
    after = load_all(new)
verdict(before == after, f"the loads gave {before}, and after the salvage {after}")
