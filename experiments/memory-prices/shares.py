#!/usr/bin/env python3
"""How much of its budget a node uses at the first lasting refusal, and its peak when all those links then go.

Run it from the project's root, with TIDEWATER naming a built program. The arguments are parts of the cases' names.
Sightings lapse over a year, or all at one `midnight`, or last `forever`, which is until 2102. Links and keys are
removed in batches, until a floor fits. MIB is the budget. With NODES=3, one node dies before the links go.
"""

import itertools
import os
import sys
from concurrent.futures import ThreadPoolExecutor

sys.path.append("reproductions")
from filling import FLOOR, ROWS, SHAPES, Filled, batch

MIB, NODES = int(os.environ.get("MIB", "1024")), int(os.environ.get("NODES", "1"))
KINDS = ("links", "sightings", "midnight", "forever", "keyed_links", "timed_keys")
UNDOING = {"links": "removals", "keyed_links": "deletes"}


def measure(name: str) -> str:
    kind, shape, ids = name.split()
    with Filled(NODES, MIB, "--workers", 4 if NODES == 1 else 6, "--ids", ids, threads=2) as cluster:
        taken = cluster.send((batch(kind, shape, it, ids == "text") for it in itertools.count(0, ROWS)), 25)
        used, needed = max(cluster.sizes()), cluster.any_status()["memory"]["needed_bytes"] >> 20
        if NODES > 1:
            cluster.kill(NODES - 1)
        if kind in UNDOING:
            firsts = range(0, taken * ROWS, ROWS)
            if kind == "keyed_links":
                firsts = itertools.takewhile(lambda _: not cluster.takes(kind, FLOOR), firsts)
            removed = cluster.send((batch(UNDOING[kind], shape, it, ids == "text") for it in firsts), 40)
            how = f"{100 * removed // taken}% removed"
        steps = cluster.let_all_lapse()
        shares = "".join(f"{100 * it // MIB:8}%" for it in (used, needed, cluster.peak()))
        return f"{name:32}{taken * ROWS:10}{shares}  {how if kind in UNDOING else f'{steps} steps'}"


names = map(" ".join, itertools.product(KINDS, SHAPES, ("numbers", "text")))
print(f"{'':32}{'links':>10}" + "".join(f"{it:>9}" for it in ("used", "forecast", "peak")))
with ThreadPoolExecutor(4) as pool:
    for line in pool.map(measure, [it for it in names if any(part in it for part in sys.argv[1:] or [""])]):
        print(line, flush=True)
