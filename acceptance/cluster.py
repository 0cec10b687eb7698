"""Real node processes for a test to start, pause and kill."""

import os
import random
import signal
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import disk_image
import tidewater

PROGRAM = os.environ["TIDEWATER_PROGRAM"]
TOOLS = Path(os.environ["TIDEWATER_TOOLS"])
PORTS_IN_BLOCK = 16
#: The sockets that claim blocks of ports, by their first port.
CLAIMS: dict[int, socket.socket] = {}
#: The ports of this process's latest clusters. No test has more, and there are too few blocks to keep all.
CLUSTER_PORTS: list[int] = []
MOST_CLUSTERS = 16


def free_ports(count):
    """The first of `count` free ports, below those that the system hands out by itself.

    A UDP socket on the first port of their block keeps other tests off them until this process ends.
    """
    assert count <= PORTS_IN_BLOCK
    # Chromium refuses to connect to some ports, of which 10,080 is the highest.
    firsts = list(range(10_096, 16_384, PORTS_IN_BLOCK))
    for first in random.SystemRandom().sample(firsts, len(firsts)):
        with ExitStack() as stack:
            try:
                (claim := stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))).bind(("127.0.0.1", first))
                for port in range(first, first + count):
                    stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
                CLAIMS[first] = claim.dup()
                return first
            except OSError:
                continue
    raise OSError("every block of ports is claimed")


def ports_for_a_cluster() -> int:
    if len(CLUSTER_PORTS) == MOST_CLUSTERS:
        CLAIMS.pop(CLUSTER_PORTS.pop(0)).close()
    CLUSTER_PORTS.append(free_ports(12))
    return CLUSTER_PORTS[-1]


def eventually(condition, seconds=90):
    """Waits until `condition` returns something true, and returns that."""
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, "waited too long"
        time.sleep(0.05)
    return result


class Cluster:
    """Three nodes, or so many. If `secure`, they use TLS and tokens."""

    def __init__(self, folder, epoch_every, secure=False, port=None, keep=None, nodes=3, more_flags=()):
        self.folder, self.secure, self.port = folder, secure, port or ports_for_a_cluster()
        self.addresses = [f"127.0.0.1:{self.port + (2 if secure else 1) * node}" for node in range(nodes)]
        self.processes = {}
        where = ["--hosts", ",".join(["127.0.0.1"] * nodes)] if secure else ["--nodes", str(nodes)]
        flags = ["--port", str(self.port), "--workers", "6"]
        flags += ["--epoch-every", epoch_every] if epoch_every else []
        flags += ["--keep", keep] if keep else []
        subprocess.run([PROGRAM, "init", folder, *where, *flags, *more_flags], check=True)

    def token(self, role):
        return (self.folder / f"{role}.token").read_text().strip()

    def client(self, role="write", **options):
        if self.secure:
            options = {"ca": self.folder / "ca.pem", "token": self.token(role)} | options
        return tidewater.Client(self.addresses, **options)

    def start(self, node):
        flags = ["--config", self.folder / "cluster.toml", "--data", self.folder / f"data-{node}"]
        self.processes[node] = subprocess.Popen([PROGRAM, "node", "--id", str(node), *flags])

    def form(self):
        subprocess.run([PROGRAM, "form", self.folder], check=True)

    def pause(self, node):
        self.processes[node].send_signal(signal.SIGSTOP)

    def kill(self, node):
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def copy_disks(self):
        """Stops every node, copies its folder, and starts them again."""
        self._while_stopped(disk_image.save)

    def restore_disks(self):
        """Puts back what `copy_disks` took, so that no node can tell."""
        self._while_stopped(disk_image.restore)

    def swap_disks(self):
        """Exchanges each node's folder with what `copy_disks` took."""

        def swap(data, copy):
            disk_image.save(data, spare := self.folder / "spare")
            disk_image.restore(data, copy)
            spare.rename(copy)

        self._while_stopped(swap)

    def _while_stopped(self, handle):
        self.stop()
        for node in range(3):
            handle(self.folder / f"data-{node}", self.folder / f"copy-{node}")
            self.start(node)
        self.client().status()

    def stop(self):
        for node in list(self.processes):
            self.kill(node)
