#!/usr/bin/env python3
# Runs only when named.
"""With 512 workers, a million new accounts arrive under 2,000 parents that hang from one account. The next epoch moves
each of them to one of 5,000 old accounts. Every digest and look-up must be right, also after a restart.

New accounts take their neighbour's home, so all lie on one shard. After the move about half of them are open trees of
one class, which is more than release 0.6 had labels for. With `--control` 800,000 accounts arrive. `--workers` and
`--new` give other sizes. With `--workers 4096 --new 300000` the labels are wide.
"""

import argparse

from harness import Cluster, cannot_tell, csv, digest, verdict

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--workers", type=int, default=512)
parser.add_argument("--new", type=int, default=1_000_000)
options = parser.parse_args()
NEW = 800_000 if options.control else options.new
OLD, PARENTS, TARGETS = options.new, 2000, NEW // 200
ROOT, FIRST = OLD, OLD + 1 + PARENTS
new = range(FIRST, FIRST + NEW)


def parent(account: int) -> int:
    return ROOT + 1 + account % PARENTS


def target(account: int) -> int:
    return 2 * (account % TARGETS)


def ring(account: int) -> int:
    return account - account % 2 if account < OLD else ROOT if account < FIRST else target(account)


def epoch(cluster: Cluster, rows: list[tuple[int, int, int]]) -> dict | None:
    """The announcement of an epoch with these rows, or None if the job has halted."""
    for start in range(0, len(rows), 400_000):
        number = cluster.put(csv(rows[start : start + 400_000]))
    return cluster.finish(number, 30)[0]


def failure(cluster: Cluster) -> object:
    return cluster.insist("GET", "/v1/status")["job_failure"]


with Cluster(1, "--workers", options.workers) as cluster:
    for rows in (
        [(it, it + 1, 1) for it in range(0, OLD, 2)],
        [(ROOT, ROOT + 1, 1)],
        [(ROOT, it, 1) for it in range(ROOT + 2, FIRST)],
        [(parent(it), it, 1) for it in new],
    ):
        if not epoch(cluster, rows):
            cannot_tell(f"an early epoch was not announced: {failure(cluster)}")
    moved = epoch(cluster, [(parent(it), it, -1) for it in new] + [(target(it), it, 1) for it in new])
    if not moved:
        verdict(False, f"the move was not announced: {failure(cluster)}")
    right = digest({it: ring(it) for it in range(FIRST + NEW)})
    cluster.kill(0)
    cluster.start(0)
    later = epoch(cluster, [(ROOT, ROOT, 1)])
    if not later:
        verdict(False, f"the next epoch was not announced: {failure(cluster)}")
    asked = new[:: NEW // 500][:500]
    found = {it: cluster.insist("GET", f"/v1/accounts/{it}") for it in asked}
    wrong = sum((int(it["ring"]), it["size"]) != (ring(account), 202) for account, it in found.items())
    verdict(
        moved["digest"] == later["digest"] == right and not wrong,
        f"the digests are {moved['digest']} and {later['digest']}, and should be {right}; {wrong} look-ups are wrong",
    )
