#!/usr/bin/env python3
"""Two text ids have the same first choice of code, and arrive in two epochs. `export` and `load` bring both in one
epoch, so they may swap codes. The rings are the same, but step 4 of "Change the number of workers" in docs/backups.md
finds two digests, and the operator cannot tell that from lost data. Among 400 million ids of one kind, some pair
collides about one time in fifteen.

With --control, the second id does not collide.
"""

import sys

from backups_harness import Site
from harness import csv, json_lines, verdict

ids = [":c990f7f79cb4c22", ":other" if "--control" in sys.argv else ":c2b96592581a7c0"]
differing = 0
for order in ids, ids[::-1]:
    with Site(1, "--workers", 2, "--ids", "text") as old, Site(1, "--workers", 3, "--ids", "text") as new:
        old.form()
        before = [old.epoch(csv([(account, f"card of {account}", 1)])) for account in order][-1]
        old.must("export", "links", "--out", old.folder / "links.parquet", "--to", old.addresses)
        after = json_lines(new.form().must("load", old.folder / "links.parquet", "--to", new.addresses, "--json"))[-1]
        differing += before["digest"] != after["digest"]
verdict(not differing, f"the digests differ for {differing} of the 2 orders in which the ids can arrive")
