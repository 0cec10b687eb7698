"""What the reproductions about memory and recovery share: a stand-in for a cgroup and a supervisor, and quick input."""

import json
import os
import sys
import threading
import time
from pathlib import Path

import numpy
import polars
from harness import run, within


def resident_mib(process):
    try:
        return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) >> 8
    except OSError:
        return 0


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


def limit_network(megabits):
    """Runs the script again in a network of its own, in which all nodes share one link. Needs root, unshare, ip and tc."""  # noqa: E501
    if "HAS_OWN_NETWORK" not in os.environ:
        run("unshare", "--net", "true")
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_OWN_NETWORK": "1"})
    run("ip", "link", "set", "lo", "up", "mtu", 9000)
    if megabits:
        run(
            "tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", f"{megabits}mbit", "burst", "128k", "limit", "16m"
        )


def worker_node(cluster):
    """The node that has the only worker."""
    return next(node["id"] for node in status(cluster)["nodes"] if node["workers"])


class Punctual:
    """A producer that is never ahead. Every 2 s or more it closes an epoch of sightings, sized to take about 1.5 s."""

    def __init__(self, cluster):
        self.cluster, self.took, self.rows = cluster, [], 50_000

    def step(self):
        epoch, began = len(self.took), time.time()
        for part in range(0, self.rows, 100_000):
            pairs = random_pairs([epoch, part], min(100_000, self.rows - part), 500_000, until="2099-01-01T00:00:00Z")
            self.cluster.put(pairs.write_csv(), "sightings")
        self.rows = int(self.rows * (1.5 / self.close()) ** 0.5)
        time.sleep(max(0, began + 2 - time.time()))

    def close(self, most=70):
        """Closes the open epoch, and returns the seconds until its announcement."""
        self.took.append(self.cluster.finish(len(self.took), most)[1] or most)
        return self.took[-1]

    def unsaved(self):
        """The seconds that the epochs since the checkpoint took."""
        return sum(self.took[(status(self.cluster).get("checkpoint") or {"epoch": -1})["epoch"] + 1 :])
