#!/usr/bin/env python3
# Runs only when named.
"""A cluster refused input for memory early, because one shard took more than its share of a growing tree.

Seven nodes of 320 MiB, 21 workers, 200,000 pairs. One account gains 2,000 neighbours. Then each epoch gives those
50,000 new accounts, until a batch stays refused. With --control, each of the 2,000 is first linked to an old account
of its own.
"""

import sys
from collections.abc import Iterable

from harness import cannot_tell, csv, verdict
from limits_kit import Budgeted

FAN, STEP, MOST, IS_CONTROL = 2000, 50_000, 1_400_000, "--control" in sys.argv


def close(cluster: Budgeted) -> None:
    if cluster.close() is None:
        cannot_tell("an epoch was not announced")


def takes(cluster: Budgeted, links: Iterable[tuple[int, int]]) -> bool:
    """Whether they are taken within about 15 s, while epochs go on."""
    body = csv((*it, 1) for it in links)
    for _ in range(30):
        is_taken = cluster.takes("links", body, 0.4)
        close(cluster)
        if is_taken:
            return True
    return False


with Budgeted(7, 320, "--workers", 21, "--replicas", 1, "--keep", "0s", threads=1) as cluster:
    pairs = [[(2 * it, 2 * it + 1) for it in range(first, first + STEP)] for first in range(0, 200_000, STEP)]
    if not all(takes(cluster, it) for it in [*pairs, [(2 * it * IS_CONTROL, 10**6 + it) for it in range(FAN)]]):
        cannot_tell(cluster.refusal)
    taken = 0
    while taken < MOST and takes(cluster, ((10**6 + it % FAN, 10**7 + it) for it in range(taken, taken + STEP))):
        taken += STEP
    verdict(taken >= MOST, f"{taken} of {MOST} new accounts were taken: {cluster.summary()}")
