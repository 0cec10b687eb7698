#!/usr/bin/env python3
"""Nodes hold 700,000 sightings, most in one ring, in a quarter of their memory. One flag is then refused for good.

Flags must be taken, for an account with no link and for one in that ring. A node then dies and every sighting lapses,
which must take no node past its memory. With --full, sightings are sent until they are refused.
"""

import random
import sys

from harness import MASK, csv, verdict
from memory_harness import BUDGET_MIB, Small

NOON, MIDNIGHT, ROWS = "2020-01-01T12:00:00Z", "2020-01-02T00:00:00Z", 10_000
seeded = random.Random(1)


def name(number: int) -> int:
    return number * 0x9E3779B97F4A7C15 & MASK


def sightings(accounts: int) -> str:
    pairs = ((2 * seeded.randrange(accounts), 2 * seeded.randrange(accounts) + 1) for _ in range(ROWS))
    return csv(((name(one), name(other), MIDNIGHT) for one, other in pairs), "from,to,until")


with Small() as cluster:
    for sent in range(0, 3_000_000 if "--full" in sys.argv else 700_000, ROWS):
        if sent < 700_000:
            cluster.fill("sightings", sightings(1000 + sent // 2))
        elif not cluster.takes("sightings", sightings(1000 + sent // 2), seconds=10):
            break
        if sent % 20_000 == 0:
            cluster.close(f"?at={NOON}")
    cluster.close(f"?at={NOON}")
    for row in "12345,true", f"{name(2)},true", "12345,false":
        if not cluster.takes("flags", f"account,value\n{row}\n", seconds=15):
            verdict(False, f"the row {row} was refused: {cluster.refusal}")
        cluster.close(f"?at={NOON}")
    size, before = cluster.insist("GET", f"/v1/accounts/{name(2)}")["size"], cluster.highest_mib()
    cluster.kill(2)
    cluster.close(f"?at={MIDNIGHT}")
    peaks = f"from {before} to {cluster.highest_mib()} of {BUDGET_MIB} MiB"
    verdict(True, f"the lapse of a flagged ring of {size} took the peak {peaks}")
