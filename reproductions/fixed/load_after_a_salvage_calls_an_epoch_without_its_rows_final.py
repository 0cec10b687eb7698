#!/usr/bin/env python3
"""Three files of links are loaded with manual epochs, and two empty epochs close before the last. A salvage loses a
batch of the second, and reopens its epoch. The loads are run again, in order. The last exits with 0 and says that an
epoch is final with all its rows, but that epoch has none of them: they wait in a later one, which nobody closes.

With --control, there are no empty epochs.
"""

import random
import sys
from pathlib import Path

from backups_harness import Site
from harness import cannot_tell, csv, json_lines, verdict


def load(site: Site, file: Path) -> tuple[int, str]:
    last = json_lines(site.must("load", file, "--to", site.addresses, "--json"))[-1]
    return last["epoch"], last["digest"]


with Site(1, "--workers", 2) as old, Site(1, "--workers", 2) as new:
    files = [old.folder / f"{number}.csv" for number in range(3)]
    for file in files:
        file.write_text(csv([(random.getrandbits(60), random.getrandbits(60), 1) for _ in range(2000)]))
    load(old.form(), files[0])
    load(old, files[1])
    for _ in range(0 if "--control" in sys.argv else 2):
        old.epoch()
    expected = load(old, files[2])
    old.kill(0)
    new.kill(0)

    segments = (old.data(0) / "tidewater-fragments").iterdir()
    segment = max(segments, key=lambda it: len(it.read_bytes().rstrip(b"\0")))
    data = bytearray(segment.read_bytes())
    data[len(data.rstrip(b"\0")) // 2] ^= 1
    segment.write_bytes(data)
    report = json_lines(new.must("salvage", new.folder / "c", old.data(0), "--json"))[-1]
    if [it["epoch"] for it in report["missing_batches"]] != [1]:
        cannot_tell(f"the salvage lost {report['missing_batches']}")
    new.data = lambda node: new.folder / f"c/node-{node}"
    new.start(0)
    new.status()
    found = [load(new, file) for file in files][-1]
    verdict(found[1] == expected[1], f"the last load says that {found} has all its rows; it had said {expected}")
