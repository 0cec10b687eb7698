#!/usr/bin/env python3
# Needs 8 GiB.
# Runs only when named.
"""Release 0.6 runs out of labels, as in `labels_wrap_on_a_crowded_shard.py`, and saves that state with every epoch.

`node --upgrade` then has nothing to try the new build on, and the job halts. Release 0.6, which $TIDEWATER_0_6 names,
must be able to take the cluster back in the same way, and export every link. With `--control` the labels suffice, and
the new build must go on in its own format.
"""

import os
import sys

from harness import cannot_tell, product, verdict, within
from upgrades_harness import Site

IS_CONTROL = "--control" in sys.argv
RELEASED = os.environ.get("TIDEWATER_0_6") or cannot_tell("set TIDEWATER_0_6 to the program of release 0.6")
OLD, PARENTS, NEW = 4_200_000, 2000, 3_400_000 if IS_CONTROL else 4_200_000
ROOT, FIRST = OLD, OLD + 1 + PARENTS
new = range(FIRST, FIRST + NEW)


def finish(site: Site, rows: list[tuple[int, int, int]], seconds: int = 90) -> bool:
    epoch = site.status()["open_epoch"]
    for start in range(0, len(rows), 400_000):
        site.put(rows[start : start + 400_000])
    site.close(epoch)
    return bool(site.events(epoch, epoch, seconds=seconds))


def is_all_saved(site: Site) -> bool:
    status = site.status()
    return (status["checkpoint"] or {}).get("epoch") == status["announced_epoch"]


with Site(1, "--workers", 124, "--epoch-every", "manual", program=RELEASED) as site:
    for rows in (
        [(it, it + 1, 1) for it in range(0, OLD, 2)],
        [(ROOT, ROOT + 1, 1)],
        [(ROOT, it, 1) for it in range(ROOT + 2, FIRST)],
        [(ROOT + 1 + it % PARENTS, it, 1) for it in new],
        [(ROOT + 1 + it % PARENTS, it, -1) for it in new] + [(2 * (it % (NEW // 200)), it, 1) for it in new],
    ):
        if not finish(site, rows):
            cannot_tell("release 0.6 did not announce an epoch")
    if within(90, lambda: is_all_saved(site)) is None:
        cannot_tell(f"release 0.6 did not save its last epoch: {site.status()}")

    if all(site.get(f"/v1/accounts/{it}")["size"] == 202 for it in new[::10_000]) != IS_CONTROL:
        cannot_tell("release 0.6 did not run out of labels just where it was meant to")

    old = site.status()["build"]
    site.restart(0, product(), "--upgrade")
    if within(60, lambda: site.status()["build"] != old) is None:
        cannot_tell("the new build did not take over")
    if IS_CONTROL:
        has_risen = finish(site, []) and within(30, lambda: site.status()["disk_format"] > 19) is not None
        verdict(has_risen, f"the cluster has format {site.status()['disk_format']}")
    finish(site, [], seconds=1)
    if within(90, lambda: "ran out of labels" in str(site.status()["job_failure"])) is None:
        cannot_tell(f"the new build did not refuse the state: {site.status()['job_failure']}")

    site.stop(0)
    # The job refuses that state by a panic.
    (site.folder / "0.log").unlink()
    site.start(0, RELEASED, "--upgrade")
    is_back = within(60, lambda: site.processes[0].poll() is not None or site.is_ready(0))
    if is_back is None or site.processes[0].poll() is not None:
        verdict(False, f"release 0.6 did not come back: {site.log(0).splitlines()[-1]}")
    status, text = site.ask("GET", "/v1/outputs/links", seconds=120)
    links = text.count("\n") - 1
    verdict(status == 200 and links == OLD // 2 + PARENTS + NEW, f"0.6 is back, and gives {status}: {links} links")
