#!/usr/bin/env python3
"""Small nodes take keyed rows until they refuse more. One floor then removes them, while a node is down.

Until that floor fits, keys are deleted, which must never be refused for good.
Each link has accounts of its own, which is the dearest to remove. With --long, keys have 255 bytes. With --text, ids
are text. With --lapse, the links lapse together instead. With --at-once, no epoch closes until rows are refused.
"""

import sys
import time

from harness import verdict
from memory_harness import BUDGET_MIB, Small

HEADER, ROWS = "source,key,version,op,from,to,until\n", 5_000
WIDTH = 255 if "--long" in sys.argv else 1
UNTIL = "2021-01-01T00:00:00Z" if "--lapse" in sys.argv else ""
EARLIER = "?at=2020-01-01T00:00:00Z" if UNTIL else ""


def links(first: int) -> str:
    numbers = range(first, first + ROWS)
    return HEADER + "".join(f"t,{it:0{WIDTH}},1,link,{2 * it},{2 * it + 1},{UNTIL}\n" for it in numbers)


with Small(*(("--ids", "text") if "--text" in sys.argv else ())) as cluster:
    keys = 0
    while cluster.takes("keyed_links", links(keys), seconds=4):
        keys += ROWS
        if keys % (4 * ROWS) == 0 and "--at-once" not in sys.argv:
            cluster.close(EARLIER)
    cluster.close(EARLIER)
    print(f"{keys} keys were taken, with a peak of {cluster.highest_mib()} MiB")
    deleted = 0
    while not UNTIL and not cluster.takes("keyed_links", HEADER + "t,,2,floor,,,\n"):
        numbers = range(deleted, deleted := deleted + ROWS)
        deletions = HEADER + "".join(f"t,{it:0{WIDTH}},1,delete,,,\n" for it in numbers if it < keys)
        if numbers.start >= keys or not any(
            cluster.takes("keyed_links", deletions) or cluster.close() for _ in range(40)
        ):
            verdict(
                False, f"after {numbers.start} deletions, more of them or the floor were refused: {cluster.refusal}"
            )
        if deleted % (4 * ROWS) == 0:
            cluster.close()
    print(f"the floor was taken after {deleted} deletions")
    cluster.kill(2)
    cluster.close(f"?at={UNTIL}" if UNTIL else "")
    peak = cluster.highest_mib()
    time.sleep(1)
    left = cluster.insist("GET", "/v1/accounts/1")["size"]
    verdict(keys > 0 and left == 1, f"the highest peak was {peak} of {BUDGET_MIB} MiB")
