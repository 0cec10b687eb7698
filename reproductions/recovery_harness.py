"""What the reproductions about memory and recovery share: a stand-in for a cgroup and a supervisor, and quick input."""

import json
import re
import threading
import time
from pathlib import Path

import numpy
import polars
from harness import Cluster, within


def resident_mib(process):
    try:
        return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) >> 8
    except OSError:
        return 0


def highest_peak_mib(cluster: Cluster) -> int:
    statuses = "".join(Path(f"/proc/{it.pid}/status").read_text() for it in cluster.processes.values())
    return max(map(int, re.findall(r"VmHWM:\s*(\d+)", statuses))) >> 10


class Budget:
    """As a cgroup and a supervisor would, kills each node that is over `mib`, and starts it again."""

    def __init__(self, cluster, mib):
        self.cluster, self.mib, self.kills, self.peak, self.done = cluster, mib, 0, 0, threading.Event()
        self.thread = threading.Thread(target=self.enforce, daemon=True)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.done.set()
        self.thread.join()

    def enforce(self):
        while not self.done.wait(0.02):
            for node, process in list(self.cluster.processes.items()):
                size = resident_mib(process)
                self.peak = max(self.peak, size)
                if size > self.mib:
                    self.kills += 1
                    process.kill()
                    process.wait()
                    self.cluster.start(node)


def status(cluster):
    """That of the first node that gives one, or else an empty one."""
    for node in list(cluster.processes):
        code, text = cluster.request(node, "GET", "/v1/status")
        if code == 200:
            return json.loads(text)
    return {}


def random_pairs(seed, rows, accounts, **constants):
    """Links between `accounts` users and as many devices."""
    random = numpy.random.default_rng(seed)
    table = polars.DataFrame(
        {"from": random.integers(0, accounts, rows), "to": random.integers(accounts, 2 * accounts, rows)}
    )
    return table.with_columns(**{name: polars.lit(value) for name, value in constants.items()})


def offer(cluster, to, body, seconds=5):
    """Whether the batch was acknowledged within so long."""
    path = f"/v1/inputs/{to}/batches/offer/{next(cluster.sequence)}"

    def is_taken():
        return cluster.request(min(cluster.processes), "PUT", path, body, timeout=30)[0] == 200 or time.sleep(0.2)

    return within(seconds, is_taken) is not None
