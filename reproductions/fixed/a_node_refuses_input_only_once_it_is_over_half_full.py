#!/usr/bin/env python3
# Runs only when named.
"""A lone node of 1 GiB refuses sightings and keyed links for good while two thirds of its memory are free.

It must use 60% with links, and 55% with the others, with either kind of id. Once full, it must still take removals,
and let everything lapse within its budget. The arguments are the kinds of row, by default all.
"""

import itertools
import sys

from filling import ROWS, Filled, batch
from harness import verdict

CASES = {"links": (60, "removals"), "sightings": (55, "unlinks"), "keyed_links": (55, "deletes")}

shares = []
for kind, ids in itertools.product(sys.argv[1:] or CASES, ("numbers", "text")):
    least, undoing = CASES[kind]
    with Filled(1, 1024, "--workers", 4, "--ids", ids, threads=2) as cluster:
        cluster.send((batch(kind, "pairs", it, ids == "text") for it in itertools.count(0, ROWS)), 25)
        shares.append(100 * cluster.sizes()[0] // cluster.mib)
        if shares[-1] < least:
            verdict(False, f"{kind} with {ids} stayed refused at {cluster.summary()}")
        if cluster.send([batch(undoing, "pairs", 0, ids == "text", 20_000)], 1) == 0:
            verdict(False, f"{undoing} with {ids} were refused: {cluster.refusal}")
        cluster.let_all_lapse()
verdict(True, f"input was refused at {shares} percent of the budget")
