#!/usr/bin/env python3
"""One `load` flags an account in its first file, and clears it in its second, which begins a slice. A salvage loses
both batches. The same command is run again, is killed between its files, and is run once more. It skips the first
file and closes no epoch before the second, so the flag shares an epoch with its clearing, and stays.

With --control, the command is not killed.
"""

import fcntl
import os
import random
import subprocess
import sys
import time

from backups_harness import Site
from harness import cannot_tell, csv, json_lines, verdict

CLEARED = 7
marks = {name: random.getrandbits(60) for name in ("true", "false")}


def load(site: Site, is_killed_first: bool = False) -> int:
    files = [old.folder / f"{name}.csv" for name in marks]
    words = ["load", *map(str, files), "--input", "flags", "--epoch-rows", "2", "--to", site.addresses]
    if is_killed_first:
        # A full pipe holds it as it reports its first file.
        _, pipe = os.pipe()
        os.write(pipe, bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        with subprocess.Popen([site.binary, *words], stdout=pipe) as process:
            time.sleep(4)
            process.kill()
    site.must(*words)
    return site.insist("GET", f"/v1/accounts/{CLEARED}")["flagged"]


with Site(1, "--workers", 2) as old, Site(1, "--workers", 2) as new:
    for value, mark in marks.items():
        (old.folder / f"{value}.csv").write_text(csv([(mark, value), (CLEARED, value)], "account,value"))
    old.form().epoch(csv([(CLEARED, 8, 1)]))
    expected = load(old)
    old.kill(0)
    new.kill(0)

    lost = list(marks.values())
    for mark in lost:
        for segment in (old.data(0) / "tidewater-fragments").iterdir():
            segment.write_bytes(segment.read_bytes().replace(mark.to_bytes(8, "little"), b"damaged!"))
    report = json_lines(new.must("salvage", new.folder / "c", old.data(0), "--json"))[-1]
    if len(report["missing_batches"]) != len(lost):
        cannot_tell(f"the salvage reports {report}")
    new.data = lambda node: new.folder / f"c/node-{node}"
    new.start(0)
    new.status()
    found = load(new, "--control" not in sys.argv)
    verdict(found == expected, f"the cleared account's ring now has {found} flagged; it had {expected}")
