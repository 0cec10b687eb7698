"""Nodes in network namespaces of their own, whose links can be thinned or cut, and whose disks can be slowed.

The script's own namespace is their router, so run it as reproductions/run does.
"""

import json
import os
import subprocess
import tempfile
import threading
import time
import http.client
import itertools
from pathlib import Path

from harness import product, run
from ledger_harness import SHIM, Faulty

PORT = 21000


def host(node):
    return f"10.77.{node}.2"


def shell(script):
    run("sh", "-ec", script)


class Routed(Faulty):
    def __init__(self, nodes, *flags, every="manual"):
        self.binary, self.size, self.forming, self.sequence = product(), nodes, (), itertools.count()
        self.folder, self.processes, self.machines = Path(tempfile.mkdtemp(prefix="repro-")), {}, {}
        self.addresses = ",".join(f"{host(node)}:{PORT}" for node in range(nodes))
        run(self.binary, "init", self.folder / "c", "--hosts", self.addresses, "--insecure", "--epoch-every", every, *flags)
        (self.folder / "shim.c").write_text(SHIM)
        run("cc", "-O1", "-w", "-shared", "-fPIC", "-o", self.folder / "shim.so", self.folder / "shim.c", "-ldl")
        shell("echo 1 > /proc/sys/net/ipv4/ip_forward")

    def plug(self, node):
        pid = self.machines[node] = subprocess.Popen(["unshare", "-n", "sleep", "infinity"]).pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        shell(f"""ip link add name v{node} type veth peer name eth0 netns {pid}
            ip addr add 10.77.{node}.1/24 dev v{node}; ip link set v{node} up
            nsenter -t {pid} -n sh -ec 'ip link set lo up; ip addr add {host(node)}/24 dev eth0
                ip link set eth0 up; ip route add default via 10.77.{node}.1'""")
        (self.folder / f"{node}.rule").write_bytes(bytes(128))

    def start(self, node):
        if node not in self.machines:
            self.plug(node)
        words = ["nsenter", "-t", self.machines[node], "-n", "env", f"LD_PRELOAD={self.folder}/shim.so"]
        words += [f"DISK_RULE={self.folder}/{node}.rule", self.binary, "node", "--config", self.folder / "c/cluster.toml"]
        words += ["--id", node, "--data", self.data(node), "--threads", 2, "--memory", "3GiB"]
        with open(self.folder / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log)

    def connect(self, node, timeout):
        return http.client.HTTPConnection(host(node), PORT, timeout=timeout)

    def thin(self, node, rate, ways="in out", queue="100ms"):
        rule = f"root tbf rate {rate} burst 16kb latency {queue}"
        if "in" in ways:
            shell(f"tc qdisc replace dev v{node} {rule}")
        if "out" in ways:
            shell(f"nsenter -t {self.machines[node]} -n tc qdisc replace dev eth0 {rule}")

    def cut(self, pairs, how="drop"):
        """Treats the packets from a to b in that way, for each pair (a, b), and mends all other links."""
        rules = "".join(f"ip saddr {host(a)} ip daddr {host(b)} {how}\n" for a, b in pairs)
        script = f"flush ruleset\ntable ip cuts {{ chain cuts {{ type filter hook forward priority 0;\n{rules}}}\n}}\n"
        run("nft", "-f", "-", input=script)


def between(these, those):
    return [pair for a in these for b in those if a != b for pair in [(a, b), (b, a)]]


def spawn(work, *arguments):
    (thread := threading.Thread(target=work, args=arguments, daemon=True)).start()
    return thread
