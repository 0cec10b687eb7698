"""Small nodes that are filled until they refuse input, and the rows to fill them with."""

import http.client
import itertools
import re
import threading
from collections.abc import Callable, Iterable

import numpy
import polars
from harness import verdict
from limits_kit import Budgeted

ROWS, START, END = 10_000, "2020-01-01T00:00:00Z", "2022-01-01T00:00:00Z"
# The two accounts of each numbered link. Customers are even, and devices odd.
SHAPES: dict[str, Callable[[numpy.ndarray], tuple[numpy.ndarray, numpy.ndarray]]] = {
    "pairs": lambda it: (2 * it, 2 * it + 1),
    "dense": lambda it: (2 * (it // 10), 2 * (it * 2654435761 % 2**32 % 30_000) + 1),
    "merchants": lambda it: (2 * (it // 3), 2 * (it * 2654435761 % 2**32 % 50_000) + 1),
    "households": lambda it: (2 * it, 2 * (it - it % 8) + 1),
    "tree": lambda it: (2 * it, 2 * (it * 2654435761 % 2**32 % (it + 1)) + 1),
    "star": lambda it: (2 * it, 0 * it + 1),
}
FLOOR = "source,key,version,op,from,to,until\nt,,3,floor,,,\n"
Batch = tuple[str, str]


def batch(kind: str, shape: str, first: int, is_text: bool = False, rows: int = ROWS) -> Batch:
    """The input and the body for so many `rows` of links from the `first` on. Those that lapse do so over a year."""
    each = numpy.arange(first, first + rows)
    table = polars.DataFrame(dict(zip(("from", "to"), SHAPES[shape](each), strict=True)))
    if is_text:
        table = table.select(**{it: "account-" + polars.col(it).cast(polars.String) for it in table.columns})
    days = {"midnight": 0 * each, "forever": 0 * each + 30_000}.get(kind, each % 365)
    until = numpy.datetime_as_string(numpy.datetime64("2020-02-01T00:00:00") + days * 86400, timezone="UTC")
    word, key = polars.lit, {"source": polars.lit("t"), "key": each}
    to, columns = {
        "links": ("links", {"delta": 1}),
        "removals": ("links", {"delta": -1}),
        "unlinks": ("unlinks", {}),
        **dict.fromkeys(("sightings", "midnight", "forever"), ("sightings", {"until": until})),
        "pair_changes": ("pair_changes", {"op": word("sight"), "until": until}),
        "keyed_links": ("keyed_links", key | {"version": 1, "op": word("link"), "until": None}),
        "timed_keys": ("keyed_links", key | {"version": 1, "op": word("link"), "until": until}),
        "deletes": ("keyed_links", key | {"version": 2, "op": word("delete"), "until": None}),
        "flags": ("flags", {"account": polars.col("to"), "value": True}),
    }[kind]
    table = table.with_columns(**columns)
    return to, (table.drop("from", "to") if kind == "flags" else table).write_csv()


class Filled(Budgeted):
    """Its epochs close at `time`. Each must be announced, and no node may pass its budget."""

    time = START

    def finish(self) -> None:
        is_announced = self.close(f"?at={self.time}", 120) is not None
        if not is_announced or self.peak() > self.mib:
            warnings = self.any_status(3).get("warnings")
            verdict(False, f"{'announced' if is_announced else 'stalled'} at {self.summary()}: {warnings}")

    def insist_on(self, batch: Batch, epochs: int) -> bool:
        """Whether it is taken while so many epochs pass. History expires after 20."""
        return any(self.takes(*batch, 0.3, min(self.alive())) or self.finish() for _ in range(epochs))

    def send(self, batches: Iterable[Batch], epochs: int, in_an_epoch: int = 5) -> int:
        """Returns how many were taken before one stayed refused for so many epochs."""
        taken = 0
        for taken, _ in enumerate(itertools.takewhile(lambda it: self.insist_on(it, epochs), batches), 1):
            if taken % in_an_epoch == 0:
                self.finish()
        return taken

    def let_all_lapse(self) -> int:
        """Takes the time to END, in as many steps as the cluster asks for, and returns their number."""
        for steps in range(300):
            epoch = self.any_status()["open_epoch"]
            code, text = self.request(min(self.alive()), "POST", f"/v1/epochs/{epoch}/close?at={END}", timeout=60)
            named = re.search(r"close an epoch at (\S+)", text)
            self.time = END if code == 200 else named[1] if named else self.time
            self.finish()
            if code == 200:
                self.finish()
                return steps
        return verdict(False, f"the time never caught up: {text}")

    def read_heavily(self, paths: list[str]) -> None:
        """Each path is read again and again, from any node, until the cluster ends. A read may be refused."""

        def read(path: str) -> None:
            for node in itertools.takewhile(lambda _: not self.is_over, itertools.cycle(range(self.size))):
                try:
                    epoch = (self.status(node) or {}).get("announced_epoch") or 0
                    connection = self.connect(node, 20)
                    connection.request("GET", path.format(epoch))
                    reply = connection.getresponse()
                    while reply.read(1 << 20):
                        pass
                except (OSError, http.client.HTTPException):
                    pass
                threading.Event().wait(0.2)

        for path in paths:
            threading.Thread(target=read, args=(path,), daemon=True).start()
