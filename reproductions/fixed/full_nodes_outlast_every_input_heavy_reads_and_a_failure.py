#!/usr/bin/env python3
"""Three small nodes are filled up, are read heavily, and lose one. None may halt or pass its budget.

An argument that is a number is a seed. It chooses the ids, the shapes and a limit, and fills the nodes with every input
that adds. Every input that reworks or removes then follows, and the lapse of everything. Removals must be taken.

Any other argument is a shape of `generate`, whose epochs run on nodes that are all but full. `--all` runs twelve seeds
and every shape, which takes about half an hour.
"""

import io
import itertools
import random
import re
import sys
from collections.abc import Iterator

import polars
from filling import FLOOR, ROWS, SHAPES, Batch, Filled, batch
from harness import product, run, verdict

BUDGET_MIB, FILLER = 320, 10**8
ADDING = ["links", "sightings", "pair_changes", "keyed_links", "timed_keys"]
UNDOING = {"links": "removals", "sightings": "unlinks", "keyed_links": "deletes"}
EXPORTS = [f"/v1/outputs/{it}" for it in ("rings", "links", "sightings", "keyed_links")]
READS = [*EXPORTS, "/v1/epochs/{}/changes", "/v1/alerts/{}", "/v1/rings?limit=1000", "/v1/hubs"]


def small(*flags: str) -> Filled:
    return Filled(3, BUDGET_MIB, "--workers", 6, *flags, threads=1)


def mix(seed: int) -> int:
    seeded, is_text = random.Random(seed), seed % 2 == 1
    shapes = {kind: seeded.choice(list(SHAPES)) for kind in ADDING}
    kinds, device = seeded.sample(ADDING, len(ADDING)), "account-1" if is_text else "1"

    def rows(kind: str, of: str, number: int, count: int = ROWS) -> Batch:
        return batch(kind, shapes[of], number * ROWS + 10**7 * ADDING.index(of), is_text, count)

    def limit() -> Batch:
        return "hub_limits", f"kind,max_degree\n*,{seeded.choice([0, 0, 2, 7, 100, 30_000])}\n"

    with small("--ids", "text" if is_text else "numbers") as cluster:
        cluster.send([limit(), *[rows("flags", seeded.choice(kinds), 0)] * seeded.randrange(2)], 1)
        taken = cluster.send((rows(kind, kind, it) for it in itertools.count() for kind in kinds), 3)
        cluster.send((batch("links", "pairs", FILLER + it * ROWS, is_text) for it in itertools.count()), 2)
        cluster.read_heavily(READS)
        changes = [limit(), limit(), ("keyed_links", FLOOR), rows("flags", seeded.choice(kinds), 1)]
        changes += [("ignored", f"account,value\n{device},{it}\n") for it in (True, False)]
        removals = [rows(undoing, kind, 0, 1000) for kind, undoing in UNDOING.items()]
        steps = seeded.sample(changes + removals, len(changes + removals))
        last_with_all = seeded.choice(steps)
        for step in steps:
            if not cluster.insist_on(step, 40 if step in removals else 1) and step in removals:
                verdict(False, f"seed {seed}: rows that free memory stayed refused: {cluster.refusal}")
            if step is last_with_all:
                cluster.kill(2)
            cluster.finish()
        lapses = cluster.let_all_lapse()
        print(f"seed {seed}: {taken} batches, {lapses} steps, {cluster.summary()}", file=sys.stderr)
        return cluster.peak()


def workload(shape: str, scale: float) -> polars.DataFrame:
    text = run(product(), "generate", "--shape", shape, "--scale", f"{scale:.5f}", "--epochs", 6)
    ids = dict.fromkeys(("from", "to"), polars.UInt64)
    return polars.read_csv(io.StringIO(text), schema_overrides=ids)


def batches(table: polars.DataFrame, epoch: int) -> Iterator[Batch]:
    rows = table.filter(epoch=epoch).drop("epoch")
    return (("links", it.write_csv()) for it in rows.iter_slices(ROWS))


def awkward(shape: str) -> int:
    sample = workload(shape, 0.0005)
    accounts = polars.concat([sample["from"], sample["to"]]).n_unique()
    # The shape is to take about three quarters of the room.
    table = workload(shape, 0.0005 * (BUDGET_MIB << 20) * 0.55 / (150 * accounts + 40 * sample.height))
    with small() as cluster:
        taken = cluster.send(batches(table, 0), 3, 10**6)
        for first in itertools.count(FILLER, ROWS):
            needed = cluster.any_status()["memory"]["needed_bytes"] >> 20
            if needed > 0.66 * BUDGET_MIB or not cluster.send([batch("links", "pairs", first)], 2, 1):
                break
        cluster.read_heavily(READS)
        for epoch in range(1, 7):
            taken += cluster.send(batches(table, epoch), 3, 10**6)
            if epoch == 1 + len(shape) % 6:
                cluster.kill(2)
            cluster.finish()
        print(f"{shape}: {taken} batches of {table.height // ROWS}, {cluster.summary()}", file=sys.stderr)
        return cluster.peak()


def all_cases() -> list[str]:
    shapes = re.findall(r"^ +- ([a-z-]+): ", run(product(), "generate", "--help"), re.M)
    return [*map(str, range(12)), *(it for it in shapes if it != "team")]


cases = all_cases() if "--all" in sys.argv else sys.argv[1:] or ["1"]
highest = max(mix(int(it)) if it.isdigit() else awkward(it) for it in cases)
verdict(True, f"the highest peak was {highest} of {BUDGET_MIB} MiB")
