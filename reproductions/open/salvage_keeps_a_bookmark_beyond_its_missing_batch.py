#!/usr/bin/env python3
# Runs only when named.
"""A producer records each acknowledged batch in a bookmark, as docs/api.md offers. A salvage loses the third of five
batches to a damaged fragment, but keeps the bookmark at 5. A producer that resumes from it never sends that batch, and
the report names no producer. A restore does put bookmarks back, for this very reason.

With --control, nothing is damaged.
"""

import json
import random
import sys

from backups_harness import Site
from harness import cannot_tell, csv, json_lines, verdict

batches = [csv([(random.getrandbits(60), random.getrandbits(60), 1) for _ in range(2000)]) for _ in range(5)]


def produce(site):
    marks = site.insist("GET", "/v1/bookmarks?prefix=sent")
    marks = marks["bookmarks"] if isinstance(marks, dict) else marks
    for number in range(int(marks[0]["value"]) if marks else 0, 5):
        site.insist("PUT", f"/v1/inputs/links/batches/p/{number}", batches[number])
        site.insist("POST", f"/v1/bookmarks?name=sent&version={number + 1}&value={number + 1}")


with Site(1, "--workers", 2) as old, Site(1, "--workers", 2) as new:
    produce(old.form())
    old.kill(0), new.kill(0)
    if "--control" not in sys.argv:
        files = (old.data(0) / "tidewater-fragments").iterdir()
        segment = max(files, key=lambda it: len(it.read_bytes().rstrip(b"\0")))
        data = bytearray(segment.read_bytes())
        data[len(data.rstrip(b"\0")) // 2] ^= 1
        segment.write_bytes(data)
    report = json_lines(new.must("salvage", new.folder / "c", old.data(0), "--json"))[-1]
    print(json.dumps(report["missing_batches"]))
    if not report["missing_batches"] and "--control" not in sys.argv:
        cannot_tell("no batch was damaged")
    new.data = lambda node: new.folder / f"c/node-{node}"
    new.start(0)
    produce(new)
    count = new.finish(0)[0]["batches"]
    verdict(count == 5, f"after the producer resumed from its bookmark, the epoch has {count} of 5 batches")
