#!/usr/bin/env python3
# Racy: the node is measured as it works, so what fits varies by a tenth.
"""A node takes a random graph in one epoch, but refuses part of it if an epoch closes after every 100,000 links.

Accounts move in each of those epochs, and the moves are logged for look-ups of the last 20. There is no fault.
"""

from harness import Cluster, cannot_tell, verdict
from recovery_harness import offer, random_pairs

ACCOUNTS, LINKS, ROWS, SLICE = 1_000_000, 1_600_000, 20_000, 100_000


def links_taken(in_an_epoch: int) -> int:
    with Cluster(1, "--workers", 2, environment={"TIDEWATER_MEMORY": "900MiB", "TIDEWATER_THREADS": "2"}) as cluster:
        for sent in range(0, LINKS, ROWS):
            if not offer(cluster, "links", random_pairs(sent, ROWS, ACCOUNTS, delta=1).write_csv(), seconds=15):
                return sent
            if (sent + ROWS) % in_an_epoch == 0 and not cluster.finish(sent // in_an_epoch)[0]:
                cannot_tell("an epoch was not announced")
    return LINKS


if (taken := links_taken(LINKS)) < LINKS:
    cannot_tell(f"one epoch took only {taken} links")
taken = links_taken(SLICE)
verdict(taken == LINKS, f"many epochs took {taken} of {LINKS} links")
