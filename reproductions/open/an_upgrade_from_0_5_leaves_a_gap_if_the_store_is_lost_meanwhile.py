#!/usr/bin/env python3
# Runs only when named.
"""The archive's store is lost during a rolling upgrade from release 0.5, which $TIDEWATER_LAST names, and is mended
afterwards. The new build's first epoch must then be restored.

With `--before` the store is lost first, and the upgrade may be refused instead. With `--control` it is never lost.
"""

import os
import sys
import tempfile
from pathlib import Path

from harness import cannot_tell, product, verdict, within
from upgrades_harness import Site

OLD = os.environ.get("TIDEWATER_LAST") or cannot_tell("set TIDEWATER_LAST to the program of release 0.5")

with tempfile.TemporaryDirectory() as scratch:
    volume, link, mount = (Path(scratch, it) for it in ("volume", "link", "mount"))
    volume.mkdir()
    url = (mount / "rings").as_uri()

    def point_at(target: Path) -> None:
        link.symlink_to(target)
        link.replace(mount)

    point_at(volume)
    with Site(3, "--workers", 4, "--epoch-every", "200ms", "--archive", url, program=OLD) as site:

        def lose_store() -> None:
            point_at(site.dir / "cluster.toml")
            if within(60, lambda: site.status()["archive"]["trouble"]) is None:
                cannot_tell("the store was not missed")

        site.put([(1, 2, 1)])
        if within(60, lambda: site.status()["archive"]["epoch"]) is None:
            cannot_tell("nothing was archived")
        if "--before" in sys.argv:
            lose_store()
        code, said = site.command("upgrade", "--rolling", site.dir, program=product())
        if code:
            verdict("archive would lose" in said, f"the upgrade was refused: {said}")
        if "--control" not in sys.argv:
            lose_store()
        for node in site.status()["rollout"]["nodes_to_restart"]:
            site.restart(node, product())
            if site.await_ready(90) is None:
                cannot_tell(f"node {node} did not become ready")
        first = site.status()["job_since"] + 1
        [wanted] = site.events(first, first)
        # The keeper may be the node that was upgraded first.
        for node in site.ids():
            site.restart(node, product())
            site.await_ready(90)
        point_at(volume)
        open_epoch = site.status()["open_epoch"]
        if within(90, lambda: (site.status()["archive"]["epoch"] or 0) > open_epoch) is None:
            cannot_tell("the archive did not catch up")

    new = Site(1, "--workers", 4, "--epoch-every", "200ms")
    try:
        new.start(0)
        code, said = new.command("form", new.dir, "--from", url, "--at", wanted["closed_at"], "--json")
    finally:
        new.__exit__()
    verdict(code == 0 and f'"epoch":{first},' in said, f"a restore of epoch {first} said: {said.strip()[-300:]}")
