#!/usr/bin/env python3
"""The last checkpoint and the open epoch's input take half of the disks, and that epoch never completes.

The other half is kept for the next checkpoint, so the rest of the epoch is refused. Every closed epoch is saved, and a
checkpoint cannot be cut inside an epoch, so nothing can be trimmed. A producer that closes an epoch only once its input
is in then waits for ever, though the same rows fit if epochs are closed sooner. No fault is injected.

Each of three nodes has a tmpfs of 160 MiB, of which 136 are set aside. Epoch 1 adds one link and removes it again, in
batches of 1 MiB, so the state never grows. With --control the same batches are sent as 30 epochs.
"""

import os
import sys
import time

from harness import Cluster, cannot_tell, digest, run, verdict, within, wrong_answer

BATCHES, BODY = 30, "from,to,delta\n" + "1,2,1\n1,2,-1\n" * 30_000
if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--inside"])


class Tight(Cluster):
    def start(self, node):
        self.data(node).mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", self.data(node))
        super().start(node)

    def kill(self, node):
        super().kill(node)
        run("umount", self.data(node))


def is_taken(sequence):
    time.sleep(0.1)
    return cluster.request(0, "PUT", f"/v1/inputs/links/batches/p/{sequence}", BODY, timeout=30)[0] == 200


with Tight(3, "--workers", 3, environment={"TIDEWATER_MEMORY": "1GiB"}) as cluster:
    if not cluster.finish(0)[0]:
        cannot_tell("epoch 0 was not announced")
    for sequence in range(BATCHES):
        if within(35, lambda: is_taken(sequence)) is None:
            if (announcement := cluster.finish(1, 30)[0]) and announcement["digest"] != digest({}):
                wrong_answer(f"epoch 1 has no links, but its digest is {announcement['digest']}")
            verdict(False, f"batch {sequence} of {BATCHES} was refused for 35 s")
        if "--control" in sys.argv:
            cluster.finish(1 + sequence)
verdict(True, f"all {BATCHES} batches were taken")
