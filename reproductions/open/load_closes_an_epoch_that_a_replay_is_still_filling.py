#!/usr/bin/env python3
# Runs only when named.
"""`load` closes an epoch that still waits for a part of a `replay`, so half a ring is final and the rest is shut out.

Two parts replay a history. Part 0 has sent epoch 0 and voted, and part 1 starts a little later. Meanwhile someone loads
the list of fraudsters, since a workload cannot hold flags. `load` closes the epoch with no word about the missing vote.
Its alert has 2 of the ring's 4 accounts and does not say `loading`. Part 1 then fails at every run.

`load` may refuse or wait. With --control, the flags are sent as a batch.
"""

import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from clients_harness import IS_CONTROL, command, one_node
from harness import cannot_tell, product, verdict, within

with tempfile.TemporaryDirectory() as folder, one_node() as client, ExitStack() as stack:

    def file(name, text):
        Path(folder, name).write_text(text)
        return Path(folder, name)

    def start(*words):
        process = subprocess.Popen([product(), *words, "--to", client.addresses[0]], stdout=subprocess.DEVNULL)
        stack.callback(process.kill)
        return process

    start("replay", file("0.csv", "epoch,from,to,delta\n0,1,2,1\nend\n"), "--part", "0/2")
    if within(30, lambda: client.status()["producer_names"]) is None:
        cannot_tell("part 0 sent nothing")
    time.sleep(0.5)
    if IS_CONTROL:
        client.send([(1, True)], input="flags")
    else:
        with suppress(subprocess.TimeoutExpired):
            start("load", file("flags.csv", "account\n1\n"), "--input", "flags").wait(5)
    second = file("1.csv", "epoch,from,to,delta\n0,2,3,1\n0,3,4,1\nend\n")
    status, said = [command(client, "replay", second, "--part", "1/2") for _ in range(2)][-1]
    loading, size = client.wait_for(0, timeout=30).loading, client.ring(1, 0).size

verdict(size == 4 and not status, f"epoch 0 has {size} of 4 accounts, loading={loading}; part 1, run again: {said!r}")
