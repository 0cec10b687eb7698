#!/usr/bin/env python3
"""A lone node loads two files of links, in a slice each, and then unlinks. It is grown, and the grown cluster is
salvaged with the loss of the second file. The loads are run again, in order, and exit with 0. But the lost links now
share an epoch with their unlinks, so they stay: `load` heeds order only for files that the last cluster itself loaded.

With --control, the lone node is salvaged without having grown.
"""

import random
import sys

from backups_harness import Site
from harness import cannot_tell, csv, json_lines, verdict

pairs = [(random.getrandbits(60), random.getrandbits(60)) for _ in range(40)]


def load(site: Site) -> str:
    flags = ["--epoch-rows", 20, "--to", site.addresses, "--json"]
    site.must("load", old.folder / "a.csv", old.folder / "b.csv", *flags)
    return json_lines(site.must("load", old.folder / "unlinks.csv", "--input", "unlinks", *flags))[-1]["digest"]


with Site(1, "--workers", 2) as old, Site(1, "--workers", 2) as new:
    for name, rows in ("a", pairs[:20]), ("b", pairs[20:]), ("unlinks", pairs[30:]):
        (old.folder / f"{name}.csv").write_text(csv(rows, "from,to"))
    expected = load(old.form())
    old.kill(0)
    new.kill(0)
    survivor = old.data(0)
    if "--control" not in sys.argv:
        old.must("grow", old.folder / "c", survivor, old.folder / "grown", "--nodes", 3)
        survivor = old.folder / "grown/node-0"

    for segment in (survivor / "tidewater-fragments").iterdir():
        segment.write_bytes(segment.read_bytes().replace(pairs[25][0].to_bytes(8, "little"), b"damaged!"))
    report = json_lines(new.must("salvage", new.folder / "c", survivor, "--json"))[-1]
    if len(report["missing_batches"]) != 1:
        cannot_tell(f"the salvage reports {report}")
    new.data = lambda node: new.folder / f"c/node-{node}"
    new.start(0)
    new.status()
    found = load(new)
    verdict(found == expected, f"the same loads now give the digest {found}; they had given {expected}")
