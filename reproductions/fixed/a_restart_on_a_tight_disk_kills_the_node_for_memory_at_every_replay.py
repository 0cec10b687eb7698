#!/usr/bin/env python3
# Runs only when named.
"""A node with long text ids is killed for memory at every start, once its disk has under 1 GiB free.

The ids' text lies in the unnamed file, so the forecast leaves it out. That file ends with the process, and the next
process makes none on a disk with under 1 GiB free. So the restore keeps all of the text in memory.

One node of 768 MiB, on a tmpfs of 4 GiB, takes links between ids of 200 bytes until its memory refuses them. Its disk
then loses room until 500 MiB are free, as if to another program. That is far more than the 128 MiB that it needs. It is
killed and started three times, and is killed if it passes its budget, as its cgroup would do. With --control the disk
keeps its room. A node that stops with a message about its disk passes.
"""

import shutil
import sys

import numpy
import polars
from harness import cannot_tell, run, verdict
from limits_kit import OnVolumes

BUDGET_MIB, BATCH, FREE_MIB = 768, 2_000, 500
AGENT = (
    "Mozilla/5.0 (Linux; Android 14; SM-S918B) AppleWebKit/537.36 (KHTML like Gecko) Chrome/120.0 Mobile Safari/537.36 "
)


def batch(first):
    numbers = polars.DataFrame({"n": numpy.arange(first, first + BATCH)})
    ends = {end: (AGENT + end + polars.col("n").cast(polars.String)).str.pad_end(200, "x") for end in ("from", "to")}
    return numbers.select(**ends, delta=1).write_csv()


with OnVolumes(1, BUDGET_MIB, "--workers", 4, "--ids", "text", disk_mib=4096, kills=True, threads=2) as cluster:
    links, refusals = 0, 0
    while refusals < 5:
        is_taken = cluster.takes("links", batch(links), 0.3)
        links, refusals = links + BATCH * is_taken, 0 if is_taken else refusals + 1
        if (refusals or links % (10 * BATCH) == 0) and cluster.close() is None:
            cannot_tell(f"an epoch of the load was not announced: {cluster.summary()}")
    full = f"{links} links took {cluster.sizes()[0]} MiB, and {cluster.unnamed_mib(0)} in the unnamed file"
    if "--control" not in sys.argv:
        volume = cluster.data(0).parent
        run("mount", "-o", f"remount,size={(shutil.disk_usage(volume).used >> 20) + FREE_MIB}m", volume)
    if cluster.close() is None:
        cannot_tell(f"the node did not go on before its restart: {cluster.summary()}")
    for _ in range(3):
        cluster.restart_all()
        if cluster.wait_until_served_or_dead(60):
            break
    verdict(
        not cluster.killed,
        f"{full}; {len(cluster.killed)} starts passed {BUDGET_MIB} MiB, with {cluster.free_mib(0)} MiB of the disk "
        f"free; the peak was {cluster.peak()} MiB",
    )
