#!/usr/bin/env python3
# Runs only when named.
"""Whatever rows a small node acknowledges, it computes them within its memory.

Each seed chooses the kind of ids, and then for each epoch one or two inputs, a shape of graph, a sign, and old or new
accounts. Rows are sent until they are refused. Each epoch's line compares the forecast at its close with its real peak.

The arguments are the seeds. With --minority there are three nodes, of which one dies just before a seeded close.
"""

import itertools
import random
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy
import polars
from harness import Cluster, verdict, within
from recovery_harness import highest_peak_mib, offer, status

BUDGET_MIB, BATCH_ROWS, EPOCHS = 1024, 10_000, 6
HAS_MINORITY = "--minority" in sys.argv
SEEDS = [int(it) for it in sys.argv[1:] if it.isdigit()] or range(4)
NOON = "2020-01-{:02}T12:00:00Z"

# The two accounts of each numbered link. Customers are even, and devices odd.
SHAPES: dict[str, Callable[[numpy.ndarray], tuple[numpy.ndarray, numpy.ndarray]]] = {
    "pairs": lambda it: (2 * it, 2 * it + 1),
    "star": lambda it: (2 * it, 0 * it + 1),
    "merchants": lambda it: (2 * it, 2 * (it % 1000) + 1),
    "households": lambda it: (2 * it, 2 * (it - it % 8) + 1),
    "chain": lambda it: (2 * it + 2, 2 * it + 1),
    "tree": lambda it: (2 * it, 2 * (it * 2654435761 % 2**32 % (it + 1)) + 1),
    "dense": lambda it: (2 * (it // 10), 2 * (it * 2654435761 % 2**32 % 30_000) + 1),
}


class Story:
    """One seed's input. It often returns to links that it has sent, so that it can undo them."""

    def __init__(self, seed: int) -> None:
        self.random, self.ids, self.day = random.Random(seed), ["numbers", "text"][seed % 2], 1
        self.sent: list[tuple[str, int]] = []

    def next_rows(self) -> tuple[str, str, polars.DataFrame]:
        """An input, a description, and the rows."""
        choice, rows = self.random.choice, self.random.choice([100_000, 400_000, 2_000_000])
        inputs = (
            ["links"] * 5 + ["sightings"] + ["unlinks", "flags", "flags", "ignored", "hub_limits"] * bool(self.sent)
        )
        to, is_undone = choice(inputs), bool(self.sent) and self.random.random() < 0.3
        if to == "hub_limits":
            limit = choice([0, 1, 4, 100])
            return to, str(limit), polars.DataFrame({"kind": "*", "max_degree": limit})
        if is_undone or to not in ("links", "sightings"):
            shape, first = choice(self.sent)
        else:
            shape, first = choice(list(SHAPES)), choice([0, 0, 10**7 * len(self.sent)])
            self.sent.append((shape, first))
        table = polars.DataFrame(
            dict(zip(("from", "to"), SHAPES[shape](numpy.arange(first, first + rows)), strict=True))
        )
        if self.ids == "text":
            table = table.select(**{it: "account-" + polars.col(it).cast(polars.String) for it in table.columns})
        if to in ("flags", "ignored"):
            table = table.select(account=choice(table.columns), value=not is_undone).head(choice([1, 1, rows]))
        elif to == "sightings":
            table = table.with_columns(until=polars.lit(NOON.format(self.day + choice([1, 2, 9]))))
        elif to == "links":
            table = table.with_columns(delta=-1 if is_undone else 1)
        return to, f"{'-' if is_undone else '+'}{shape} from {first}", table


def rows_taken(cluster: Cluster, to: str, table: polars.DataFrame) -> int:
    batches = table.iter_slices(BATCH_ROWS)
    return sum(map(len, itertools.takewhile(lambda it: offer(cluster, to, it.write_csv(), 1), batches)))


def finish(cluster: Cluster, epoch: int, day: int) -> bool:
    cluster.insist("POST", f"/v1/epochs/{epoch}/close?at={NOON.format(day)}")
    return within(120, lambda: status(cluster).get("announced_epoch") == epoch) is not None


def peaks_of(seed: int) -> Iterator[int]:
    story, epochs = Story(seed), itertools.count()
    environment = {"TIDEWATER_MEMORY": f"{BUDGET_MIB}MiB"}
    nodes, workers = (3, 6) if HAS_MINORITY else (1, 4)
    with Cluster(nodes, "--workers", workers, "--ids", story.ids, environment=environment) as cluster:
        for day in range(1, EPOCHS + 1):
            story.day = day
            for process in cluster.processes.values():
                Path(f"/proc/{process.pid}/clear_refs").write_text("5")
            line = f"seed {seed}:"
            for _ in range(story.random.choice([1, 1, 2])):
                to, what, table = story.next_rows()
                line += f" {rows_taken(cluster, to, table)} {to} {what};"
            forecast = status(cluster)["memory"]["needed_bytes"] >> 20
            if HAS_MINORITY and day == 2 + seed // 2 % (EPOCHS - 1):
                cluster.kill(2)
            # The epoch after does the moves that this one has called for.
            is_announced = all(finish(cluster, next(epochs), story.day) for _ in range(2))
            line += f" forecast {forecast} MiB, peak {highest_peak_mib(cluster)}"
            if not is_announced or highest_peak_mib(cluster) > BUDGET_MIB:
                verdict(False, f"{line} of {BUDGET_MIB}{'' if is_announced else ', and no announcement'}")
            print(line, file=sys.stderr)
            yield highest_peak_mib(cluster)


highest = max(peak for seed in SEEDS for peak in peaks_of(seed))
verdict(True, f"the highest peak was {highest} of {BUDGET_MIB} MiB")
