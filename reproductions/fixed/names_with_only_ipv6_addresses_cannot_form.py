#!/usr/bin/env python3
"""A cluster could not be formed if its hosts' names had only IPv6 addresses, as in an IPv6 Kubernetes cluster.

docs/operating.md: a node listens "on every interface" unless its address is loopback. For a name, it bound 0.0.0.0
alone, so `form`, the peers and the kubelet's probes were all refused. With --control, the names have IPv4 addresses.
"""

import sys

from harness import run, verdict
from names_harness import NamedCluster, isolate

isolate()
with NamedCluster() as cluster:
    addresses = [f"192.0.2.{10 + i}" if "--control" in sys.argv else f"fd00::{10 + i}" for i in range(3)]
    for address in addresses:
        run("ip", "address", "add", address, "dev", "lo")
    cluster.replace("/etc/hosts", "".join(f"{addresses[i]} {name}\n" for i, name in enumerate(cluster.NAMES)))
    cluster.replace("/etc/nsswitch.conf", "hosts: files\n")
    for node in range(3):
        cluster.start(node)
    formed = cluster.form()
    verdict(formed.returncode == 0, f"form: {(formed.stderr or formed.stdout).strip().splitlines()[-1]}")
