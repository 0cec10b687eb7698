#!/usr/bin/env python3
# Runs only when named.
"""A `cycles` cluster of release b7f5093d, whose program TIDEWATER_RELEASED names, has no checkpoint yet when a rolling
upgrade begins. The new build saves the first, with the revision `waves of labels`. The operator then goes back, as
docs/upgrades.md offers, but the old build cannot load that checkpoint.

With --control, the old build saves a checkpoint first.
"""

import sys
from pathlib import Path

from harness import cannot_tell, product, verdict, within
from upgrades_harness import Site, released

OLD, NEW = (str(Path(it).with_name("cycles")) for it in (released(), product("cycles")))


def await_checkpoint(site: Site) -> None:
    epoch = site.status()["open_epoch"]
    if within(60, lambda: (site.status()["checkpoint"] or {"epoch": -1})["epoch"] >= epoch) is None:
        cannot_tell("no checkpoint was saved")


def roll(site: Site, old: str, new: str, nodes: list[int]) -> None:
    site.must("upgrade", "--rolling", site.dir, "--same-as", old, *["--same-logic"] * (new == NEW), program=new)
    for node in nodes:
        site.restart(node, new)
        site.await_ready(15)


with Site(3, "--epoch-every", "300ms", "--workers", 3, program=OLD) as site:
    site.ask("PUT", "/v1/inputs/payments/batches/p/0", "from,to,delta\n1,2,1\n2,3,1\n3,1,1\n")
    build = site.status()["build"]
    if "--control" in sys.argv:
        await_checkpoint(site)
    roll(site, OLD, NEW, [0, 1])
    if "--control" not in sys.argv and site.status()["checkpoint"]:
        cannot_tell("the old build has saved a checkpoint")
    await_checkpoint(site)
    roll(site, NEW, OLD, [2, 0])
    print(site.status()["rollout"], "waves of labels" in site.log(2))
    is_back = site.status()["build"] == build
    verdict(is_back, f"the old build {'announces again' if is_back else 'has not come back'}")
