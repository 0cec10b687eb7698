#!/usr/bin/env python3
# Runs only when named.
"""Under a quota that `statvfs` does not show, input takes the checkpoint's room, and is then refused for good.

The node's folder is a subvolume of Btrfs with a quota of 200 MiB, on an image of 4 GiB. So this needs `btrfs-progs` and
a loop device. Each epoch takes links that come and go until one is refused, and is then closed.
"""

import os
import sys

from harness import Cluster, run, verdict
from recovery_harness import offer, random_pairs

BODY = "from,to,delta\n" + "1,2,1\n1,2,-1\n" * 30_000
if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--inside"])


class UnderQuota(Cluster):
    def start(self, node: int) -> None:
        run("truncate", "--size=4G", image := self.folder / "image")
        run("mkfs.btrfs", image)
        self.data(node).mkdir()
        run("mount", "-o", "loop", image, self.data(node))
        run("btrfs", "quota", "enable", self.data(node))
        run("btrfs", "qgroup", "limit", "200M", self.data(node))
        super().start(node)

    def kill(self, node: int) -> None:
        super().kill(node)
        run("umount", self.data(node))


with UnderQuota(1, "--workers", 2, environment={"TIDEWATER_MEMORY": "8GiB"}) as cluster:
    cluster.put(random_pairs(0, 200_000, 10**9, delta=1).write_csv())
    taken = [0] * 3
    for epoch in range(len(taken)):
        while offer(cluster, "links", BODY, 15 if taken[epoch] else 60):
            taken[epoch] += 1
        if not taken[epoch] or not cluster.finish(epoch)[0]:
            verdict(False, f"input stopped for good, after epochs of {taken} batches")
verdict(True, f"the epochs took {taken} batches")
