#!/usr/bin/env python3
"""A cluster on a timer loads a file of links within one epoch, and then unlinks the last of them. A salvage loses the
file's last batch, and insists on manual epochs. The same loads are run again, in order. `load` then closes
an epoch after each slice, so it closes the reopened epoch itself, and sends the lost links after their unlinks. Both
loads exit with 0, and the unlinked accounts are in rings again. `--epoch-rows` only keeps the file small: the default
slice has 500,000 rows for each worker.

With --control, the slice is larger than the file.
"""

import random
import sys

from backups_harness import Site
from harness import cannot_tell, csv, json_lines, verdict

SLICE = 100_000 if "--control" in sys.argv else 64_000
pairs = [(random.getrandbits(60), random.getrandbits(60)) for _ in range(2000)]


def load(site: Site) -> str:
    flags = ["--epoch-rows", SLICE, "--to", site.addresses, "--json"]
    site.must("load", old.folder / "links.csv", *flags)
    return json_lines(site.must("load", old.folder / "unlinks.csv", "--input", "unlinks", *flags))[-1]["digest"]


old = Site(1, "--workers", 2)
settings = old.folder / "c/cluster.toml"
settings.write_text(settings.read_text().replace('"manual"', '"3s"'))
with old, Site(1, "--workers", 2) as new:
    (old.folder / "links.csv").write_text(csv([(1, 2)] * 64_000 + pairs, "from,to"))
    (old.folder / "unlinks.csv").write_text(csv(pairs[:10], "from,to"))
    expected = load(old.form())
    old.kill(0)
    new.kill(0)

    for segment in (old.data(0) / "tidewater-fragments").iterdir():
        segment.write_bytes(segment.read_bytes().replace(pairs[1000][0].to_bytes(8, "little"), b"damaged!"))
    report = json_lines(new.must("salvage", new.folder / "c", old.data(0), "--json"))[-1]
    if len(report["missing_batches"]) != 1:
        cannot_tell(f"the salvage reports {report}")
    new.data = lambda node: new.folder / f"c/node-{node}"
    new.start(0)
    new.status()
    found = load(new)
    print(new.insist("GET", f"/v1/accounts/{pairs[0][0]}"))
    verdict(found == expected, f"the same loads now give the digest {found}; they had given {expected}")
