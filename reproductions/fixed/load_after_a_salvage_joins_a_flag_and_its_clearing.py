#!/usr/bin/env python3
"""One `load` flags accounts in its first slice, and clears them in its second, which begins with another file. A
salvage loses both batches. The same command is run again, and exits with 0. It closes no epoch between the two files,
so each flag shares an epoch with its clearing, and the cleared accounts are flagged again.

With --control, only the second batch is lost.
"""

import random
import sys

from backups_harness import Site
from harness import cannot_tell, csv, json_lines, verdict

CLEARED = 7
marks = {name: random.getrandbits(60) for name in ("true", "false")}


def load(site: Site) -> int:
    files = [old.folder / f"{name}.csv" for name in marks]
    site.must("load", *files, "--input", "flags", "--epoch-rows", 2, "--to", site.addresses)
    return site.insist("GET", f"/v1/accounts/{CLEARED}")["flagged"]


with Site(1, "--workers", 2) as old, Site(1, "--workers", 2) as new:
    for value, mark in marks.items():
        (old.folder / f"{value}.csv").write_text(csv([(mark, value), (CLEARED, value)], "account,value"))
    old.form().epoch(csv([(CLEARED, 8, 1)]))
    expected = load(old)
    old.kill(0)
    new.kill(0)

    lost = list(marks.values())["--control" in sys.argv :]
    for mark in lost:
        for segment in (old.data(0) / "tidewater-fragments").iterdir():
            segment.write_bytes(segment.read_bytes().replace(mark.to_bytes(8, "little"), b"damaged!"))
    report = json_lines(new.must("salvage", new.folder / "c", old.data(0), "--json"))[-1]
    if len(report["missing_batches"]) != len(lost):
        cannot_tell(f"the salvage reports {report}")
    new.data = lambda node: new.folder / f"c/node-{node}"
    new.start(0)
    new.status()
    found = load(new)
    verdict(found == expected, f"the cleared account's ring now has {found} flagged; it had {expected}")
