#!/usr/bin/env python3
"""Two text ids have the same first choice of code, and arrive in two epochs. `export` and `load` bring both in one
epoch, so they may swap codes, and the digests may differ. The links must not, and the two ids must stay apart.
"""

from backups_harness import Site
from harness import csv, verdict


def links_of(site: Site) -> set[frozenset[str]]:
    site.must("export", "links", "--out", file := site.folder / "links.csv", "--to", site.addresses)
    return {frozenset(line.split(",")[:2]) for line in file.read_text().splitlines()[1:]}


ids = [":c990f7f79cb4c22", ":c2b96592581a7c0"]
expected, differing = {frozenset([it, f"card of {it}"]) for it in ids}, 0
for order in ids, ids[::-1]:
    with Site(1, "--workers", 2, "--ids", "text") as old, Site(1, "--workers", 3, "--ids", "text") as new:
        old.form()
        for account in order:
            old.epoch(csv([(account, f"card of {account}", 1)]))
        before = links_of(old)
        new.form().must("load", old.folder / "links.csv", "--to", new.addresses)
        sizes = [new.insist("GET", f"/v1/accounts/{it}")["size"] for it in ids]
        differing += (before, links_of(new), sizes) != (expected, expected, [2, 2])
verdict(not differing, f"the links or rings differ for {differing} of the 2 orders in which the ids can arrive")
