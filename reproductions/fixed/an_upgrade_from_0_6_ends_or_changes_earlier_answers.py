#!/usr/bin/env python3
# Runs only when named.
"""Release 0.6, which $TIDEWATER_0_6 names, answers every kind of read about its last epochs. This build must
give the same answers about those once it has taken over, and again after it has saved and restarted.

The cluster has text ids and every input. `--rolling` upgrades one node at a time, and `--control` only restarts them.
"""

import json
import os
import sys
from typing import Any

import tidewater
from harness import cannot_tell, product, verdict, within
from upgrades_harness import Site

os.environ.setdefault("TIDEWATER_PROGRAM", str(product()))
from make_released_inputs import EXPORTS, finish_epoch

RELEASED = os.environ.get("TIDEWATER_0_6") or cannot_tell("set TIDEWATER_0_6 to the program of release 0.6")
NEW = RELEASED if "--control" in sys.argv else product()
IDS = [*(f"customer:%C3%A9{it}" for it in range(0, 40, 3)), "card:1", "card:5", "card:k2", "device:70"]


def paths(epoch: int) -> list[str]:
    of_ids = ["accounts/{}?", "accounts/{}/links?", "rings/{}/members?", "rings/{}/links?", "rings/{}/evidence?"]
    of_ids += ["paths?to=card:1&from={}&"]
    lists = ["rings?", "rings?flagged=true&", "hubs?", *(f"outputs/{it}?" for it in [*EXPORTS, "keyed_links"])]
    asked = [f"{it}epoch={epoch}" for it in lists + [path.format(id) for path in of_ids for id in IDS]]
    return [f"/v1/{it}" for it in [*asked, f"alerts/{epoch}", f"epochs/{epoch}/changes"]]


def read(site: Site, path: str) -> tuple[int, Any]:
    status, text = site.ask("GET", path)
    return status, json.loads(text) if text.startswith("{") else sorted(text.splitlines())


def keeps(new: Any, old: Any) -> bool:
    """A reply may gain fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(keeps(new.get(key), value) for key, value in old.items())
    if isinstance(old, list | tuple) and isinstance(new, list | tuple):
        return len(new) == len(old) and all(map(keeps, new, old))
    return bool(new == old)


with Site(3, "--epoch-every", "manual", "--ids=text", "--kinds=customer,card,device", program=RELEASED) as site:
    client, epochs = tidewater.Client(site.addresses()), iter(range(1000))

    def saved() -> int:
        return int((site.status()["checkpoint"] or {"epoch": -1})["epoch"])

    def pass_a_checkpoint(after: int) -> int:
        while saved() <= after:
            finish_epoch(client, next(epochs), is_padded=True)
        for _ in range(6):
            finish_epoch(client, last := next(epochs))
        return last

    last = pass_a_checkpoint(after=60)
    old = {path: read(site, path) for epoch in [20, *range(last - 19, last + 1)] for path in paths(epoch)}
    if sum(status == 200 for status, _ in old.values()) < len(old) // 2:
        cannot_tell("release 0.6 answered few of the reads")

    if "--rolling" in sys.argv:
        site.must("upgrade", "--rolling", "--keep-open", site.dir, program=NEW)
        for node in site.ids():
            site.restart(node, NEW)
            within(60, lambda: finish_epoch(client, next(epochs)) and site.await_ready(1) is not None)
    else:
        site.must("upgrade", "--keep-open", site.dir, program=NEW)
    changed = []
    for _ in range(2):
        for node in site.ids():
            site.restart(node, NEW)
        if site.await_ready() is None:
            cannot_tell("the nodes did not start again")
        changed += [(path, was, now) for path, was in old.items() if not keeps(now := read(site, path), was)]
        pass_a_checkpoint(after=site.status()["open_epoch"])
    verdict(not changed, f"{len(changed)} of {2 * len(old)} answers have changed: {str(changed[:1])[:600]}")
