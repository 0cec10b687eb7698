#!/usr/bin/env python3
# Runs only when named.
"""A script loads a history day by day, with `load DAY.csv --at DAY`, and is safe to run again. After a restore, "`load`
finds its place by itself" (docs/backups.md). But the script now fails at its first file, which the backup holds whole,
and so never reaches the day that is missing.

With --control, it is run again on the old cluster.
"""

import sys
import tempfile
from pathlib import Path

from backups_harness import Site
from harness import cannot_tell, csv, json_lines, verdict


def load(site, days):
    for day in days:
        path = Path(folder, f"day{day}.csv")
        path.write_text(csv([(day, day + 1, 1)]))
        done = site.command("load", path, "--at", f"2026-01-0{day}T00:00:00Z", "--to", site.addresses, "--json")
        if done.returncode:
            verdict(False, f"day {day}: {done.stderr.strip()}")
    return json_lines(done.stdout)[-1]["digest"]


with tempfile.TemporaryDirectory() as folder, Site(1, "--workers", 2) as old, Site(1, "--workers", 2) as new:
    url = f"file://{folder}/store"
    load(old.form(), [1, 2])
    old.back_up(url)
    wanted = load(old, [3])
    if refusal := new.restore(url)[1]:
        cannot_tell(refusal)
    found = load(old if "--control" in sys.argv else new, [1, 2, 3])
    verdict(found == wanted, f"the last digest is {found}, and was {wanted}")
