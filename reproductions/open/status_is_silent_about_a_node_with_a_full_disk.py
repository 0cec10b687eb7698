#!/usr/bin/env python3
# Runs only when named.
"""Another program fills the disk of one node of three, which then stores no batch, and counts as failed.

The runbook says to start with `status`, "which says what is wrong in words". Given all three addresses, it prints
what it prints for a sound cluster. The script needs the right to mount. With --control, the disk is not filled.
"""

import re
import subprocess
import sys
import time

from harness import Cluster, cannot_tell, csv, run, verdict, within

IS_CONTROL = "--control" in sys.argv


class SmallVolume(Cluster):
    def data(self, node):
        return self.folder / "volume/data" if node == 1 else super().data(node)

    def __enter__(self):
        (self.folder / "volume").mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", self.folder / "volume")
        return super().__enter__()

    def __exit__(self, *_):
        self.kill(1)
        subprocess.run(["umount", self.folder / "volume"])
        super().__exit__()


with SmallVolume(3, "--workers", 3) as cluster:

    def is_ready():
        return cluster.request(1, "GET", "/readyz")[0] == 200

    if within(30, is_ready) is None:
        cannot_tell("the node never became ready")
    if not IS_CONTROL:
        with open(cluster.folder / "volume/other", "wb") as other:
            subprocess.run(["cat", "/dev/zero"], stdout=other, stderr=subprocess.DEVNULL)
    for epoch in range(3):
        cluster.put(csv([(epoch, epoch + 1, 1)]))
        cluster.finish(epoch)
    if not IS_CONTROL and within(60, lambda: not is_ready()) is None:
        cannot_tell("the node stayed ready")
    time.sleep(10)
    said = run(cluster.binary, "status", "--to", cluster.addresses)
    print(said)
    is_sound, warns = is_ready(), bool(re.search(r"(?i)warning|full|not ready|unready|failed|rebuild|2 of 3", said))
verdict(
    is_sound != warns,
    f"node 1 is {'ready' if is_sound else 'full and unready'}, and status {'warns' if warns else 'has no warning'}",
)
