#!/usr/bin/env python3
"""What one large epoch of each kind adds to a node, in bytes for each link, beside what the node forecast.

Run it from the project's root, with TIDEWATER naming a built program. The arguments are parts of the cases' names.
`open` is the growth before the close, `peak` the most that the next two epochs reach, and `kept` what is left then.
The budget is so large that its margin hides the first 1.6 GiB of the job's reserve from `forecast`.
"""

import itertools
import os
import re
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import polars

sys.path.append("reproductions")
from harness import Cluster, within
from recovery_harness import offer, status

LINKS, WORKERS = int(os.environ.get("LINKS", "1000000")), int(os.environ.get("WORKERS", "4"))
NOON = "2020-01-{:02}T12:00:00Z"
EACH = numpy.arange(LINKS)
SHAPES = {
    "pairs": (2 * EACH, 2 * EACH + 1),
    "star": (2 * EACH, 0 * EACH + 1),
    "devices": (2 * EACH, 2 * (EACH - EACH % 3) + 1),
    "dense": (2 * (EACH // 10), 2 * (EACH * 2654435761 % 2**32 % 30_000) + 1),
    "merchants": (2 * EACH, 2 * (EACH % 100) + 1),
    "chain": (2 * EACH + 2, 2 * EACH + 1),
    "tree": (2 * EACH, 2 * (EACH * 2654435761 % 2**32 % (EACH + 1)) + 1),
    "leaves": (2 * EACH + 10**9, 2 * EACH + 1),
    "others": (2 * EACH + 10**9, 2 * EACH + 10**9 + 1),
}
Rows = tuple[str, polars.DataFrame]


def pairs(to: str, shape: str, **constants: object) -> Rows:
    table = polars.DataFrame(dict(zip(("from", "to"), SHAPES[shape], strict=True)))
    return to, table.with_columns(**{name: polars.lit(it) for name, it in constants.items()})


def links(shape: str, delta: int = 1) -> Rows:
    return pairs("links", shape, delta=delta)


def sightings(shape: str, day: int = 20) -> Rows:
    return pairs("sightings", shape, until=NOON.format(day))


def keyed(shape: str, op: str) -> Rows:
    to, table = pairs("keyed_links", shape, source="t", version=1, op=op, until=None)
    return to, table.with_columns(key=EACH)


FLOOR = "keyed_links", keyed("pairs", "floor")[1].head(1).with_columns(key=None, version=2)


def marks(to: str, shape: str, value: bool = True) -> Rows:
    return to, polars.DataFrame({"account": numpy.unique(SHAPES[shape][1]), "value": value})


def limit(links: int) -> Rows:
    return "hub_limits", polars.DataFrame({"kind": "*", "max_degree": links})


# Each list is of epochs, and the last is measured. Sightings lapse in it if it is empty.
CASES: dict[str, Callable[[], list[list[Rows]]]] = {
    **{f"load {it}": lambda it=it: [[links(it)]] for it in ("pairs", "star", "dense", "tree")},
    **{f"add {it}": lambda it=it: [[links("pairs")], [links(it)]] for it in ("others", "leaves", "chain", "tree")},
    **{
        f"add {it}, flagged": lambda it=it, by=by: [[links("pairs"), marks("flags", by)], [links(it)]]
        for it, by in (("leaves", "pairs"), ("chain", "star"))
    },
    **{f"remove {it}": lambda it=it: [[links(it)], [links(it, -1)]] for it in ("pairs", "star", "tree")},
    **{
        f"remove {it}, flagged": lambda it=it: [[links(it), marks("flags", it)], [links(it, -1)]]
        for it in ("pairs", "star")
    },
    **{f"cut {it}": lambda it=it: [[links(it)], [limit(2)]] for it in ("star", "devices", "dense")},
    **{f"release {it}": lambda it=it: [[links(it), limit(2)], [limit(0)]] for it in ("star", "devices", "dense")},
    **{f"cut {it}, flagged": lambda it=it: [[links(it), marks("flags", it)], [limit(2)]] for it in ("star", "devices")},
    **{
        f"release {it}, flagged": lambda it=it: [[links(it), marks("flags", it), limit(2)], [limit(0)]]
        for it in ("star", "devices")
    },
    "release tree": lambda: [[links("tree"), limit(1)], [limit(0)]],
    "release chain": lambda: [[links("pairs")], [links("chain"), limit(1)], [limit(0)]],
    "cut chain": lambda: [[links("pairs")], [links("chain")], [limit(1)]],
    "load pairs, one flag": lambda: [[links("pairs"), marks("flags", "star")]],
    **{f"sight {it}": lambda it=it: [[sightings(it)]] for it in ("pairs", "dense")},
    **{f"lapse {it}": lambda it=it: [[sightings(it, 5)], []] for it in ("pairs", "star", "dense")},
    "lapse pairs, flagged": lambda: [[sightings("pairs", 5), marks("flags", "pairs")], []],
    "flag pairs": lambda: [[links("pairs")], [marks("flags", "pairs")]],
    "unlink pairs": lambda: [[links("pairs")], [pairs("unlinks", "pairs")]],
    "text load pairs": lambda: [[links("pairs")]],
    "text sight pairs": lambda: [[sightings("pairs")]],
    "text sight others": lambda: [[sightings("pairs")], [sightings("others")]],
    "text add leaves": lambda: [[links("pairs")], [links("leaves")]],
    "text add merchants": lambda: [[("links", links("merchants")[1].head(100))], [links("merchants")]],
    "text remove pairs": lambda: [[links("pairs")], [links("pairs", -1)]],
    "key pairs": lambda: [[links("star")], [keyed("pairs", "link")]],
    "delete pairs": lambda: [[keyed("pairs", "link")], [keyed("pairs", "delete")]],
    **{f"floor {it}": lambda it=it: [[keyed(it, "link")], [FLOOR]] for it in ("pairs", "star", "dense")},
    "text floor pairs": lambda: [[keyed("pairs", "link")], [FLOOR]],
    "text lapse star": lambda: [[sightings("star", 5)], []],
    "text lapse pairs": lambda: [[sightings("pairs", 5)], []],
}


def measure(name: str) -> str:
    ids, epochs = "text" if name.startswith("text") else "numbers", itertools.count()
    environment = {"TIDEWATER_MEMORY": "32GiB", "MIMALLOC_PURGE_DELAY": "0", "TIDEWATER_THREADS": "2"}
    with Cluster(1, "--workers", WORKERS, "--ids", ids, environment=environment) as cluster:
        process = Path(f"/proc/{cluster.processes[0].pid}")

        def size(field: str = "VmRSS") -> int:
            return int(re.findall(field + r":\s*(\d+)", (process / "status").read_text())[0]) << 10

        def settle() -> None:
            """Waits until the node is nearly idle."""
            last = -9
            while (ticks := sum(map(int, (process / "stat").read_text().split()[13:15]))) > last + 4:
                last = ticks
                time.sleep(0.7)

        def send(batches: list[Rows]) -> None:
            for to, table in batches:
                for some in table.iter_slices(20_000):
                    assert offer(cluster, to, some.write_csv(), 60), name

        def finish(day: int) -> None:
            for epoch in itertools.islice(epochs, 2):
                cluster.insist("POST", f"/v1/epochs/{epoch}/close?at={NOON.format(day)}")
                assert within(200, lambda it=epoch: status(cluster).get("announced_epoch") == it), name
            settle()

        *earlier, last = CASES[name]()
        for batches in earlier:
            send(batches)
            finish(1)
        before = size()
        (process / "clear_refs").write_text("5")
        send(last)
        settle()
        while_open, forecast = size(), status(cluster)["memory"]["needed_bytes"]
        finish(9)
        grown = [(it - before) // LINKS for it in (while_open, size("VmHWM"), size(), forecast)]
        return f"{name:26}{before // LINKS:9}" + "".join(f"{it:9}" for it in grown)


print(f"{'':26}" + "".join(f"{it:>9}" for it in ("before", "open", "peak", "kept", "forecast")))
with ThreadPoolExecutor(3) as pool:
    for line in pool.map(measure, [it for it in CASES if any(part in it for part in sys.argv[1:] or [""])]):
        print(line, flush=True)
