#!/usr/bin/env python3
"""A token that may only send links and close epochs loads a file for each of two days. After a restore, the same loads
are run again with such a token. It may not read the bookmark `load-ancestor-ID`, so `load` does not find its place.

With --control, the loads use the admin token.
"""

import sys

from harness import verdict
from upgrades_harness import Site

FLAGS = ["--workers", 2, "--epoch-every", "manual"]


def target(site: Site, token: str = "admin") -> list[object]:
    return ["--to", site.addresses()[0], "--ca", site.dir / "ca.pem", "--token-file", site.dir / f"{token}.token"]


def load(site: Site) -> list[tuple[int | None, str]]:
    site.must("token", "add", "etl", "--send", "links", "--close", "--out", site.dir / "etl.token", *target(site))
    flags = target(site, "admin" if "--control" in sys.argv else "etl")
    return [
        site.command("load", old.folder / f"{day}.csv", "--at", f"2026-01-0{day}T00:00:00Z", *flags) for day in (1, 2)
    ]


with Site(1, *FLAGS, secure=True) as old:
    for day in 1, 2:
        (old.folder / f"{day}.csv").write_text(f"from,to,delta\n{day},{day + 1},1\n")
    load(old)
    store = (old.folder / "store").as_uri()
    old.must("backup", store, *target(old))
    new = Site(1, *FLAGS, secure=True)
    try:
        new.start(0)
        new.must("form", new.dir, "--from", store)
        ends = load(new)
    finally:
        new.__exit__()
    verdict(all(code == 0 for code, _ in ends), f"the loads end with {ends}")
