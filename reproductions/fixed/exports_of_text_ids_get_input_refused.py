"""Eight exports of text ids, which a node allows, take most of its memory and get input refused.

A node of 512 MiB has links between ids of 200 bytes, and is well within its limit. Eight clients export `links`, and
read at 2 MB a second each. With --control there is one export.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from guards_harness import Secured
from harness import cannot_tell, csv, verdict

BUDGET_MIB, LINKS, ID_BYTES = 512, 400_000, 200
ACCOUNTS, BATCH, EXPORTS = 20_000, 2000, 1 if "--control" in sys.argv else 8


def link(number: int) -> tuple[str | int, ...]:
    first = number % ACCOUNTS
    return *(str(it).rjust(ID_BYTES, "x") for it in (first, first + 1 + number // ACCOUNTS)), 1


def export() -> int:
    connection, began = cluster.connect(0, 60), time.time()
    connection.request("GET", "/v1/outputs/links", headers=cluster.headers("read"))
    reply = connection.getresponse()
    while reply.read(200_000) and time.time() - began < 20:
        time.sleep(0.1)
    connection.close()
    return reply.status


flags = "--epoch-every", "manual", "--workers", 2, "--ids", "text"
with Secured(1, *flags, node_flags=["--memory", f"{BUDGET_MIB}MiB"]) as cluster:
    for start in range(0, LINKS, BATCH):
        cluster.put(csv(map(link, range(start, start + BATCH))))
        if start % (5 * BATCH) == 0:
            cluster.finish()
    cluster.finish()
    time.sleep(5)
    before, replies = cluster.mib(0, "VmRSS"), []
    if cluster.mib(0) > BUDGET_MIB * 3 // 4:
        cannot_tell(f"the load alone took {cluster.mib(0)} MiB")
    exports = [ThreadPoolExecutor().submit(export) for _ in range(EXPORTS)]
    while not all(it.done() for it in exports):
        replies.append(cluster.request(0, "PUT", f"/v1/inputs/links/batches/p/{len(replies)}", csv([link(0)]))[0])
        time.sleep(0.3)
    peak, refused = cluster.mib(0), replies.count(429)
    verdict(
        peak <= BUDGET_MIB and not refused,
        f"exports {[it.result() for it in exports]} took a node of {BUDGET_MIB} MiB from {before} to {peak}, "
        f"and {refused} of {len(replies)} batches of one row were refused",
    )
