#!/usr/bin/env python3
"""While the first of two name servers is silent, nodes that restarted never found each other again.

Promise 5: "Once faults stop and any majority of the nodes can reach each other, stalled epochs are announced within
30 seconds." The C library turns to the second server after 5 s, so other programs are only slowed. But a node
gave the look-up and the connection 3 s together, and dropped the late answer.
With --control, both servers answer.
"""

import socket
import sys
import time

from harness import cannot_tell, verdict, within
from names_harness import NamedCluster, NameServer, isolate

isolate()
with NamedCluster() as cluster:
    addresses = {name: f"127.0.0.{10 + i}" for i, name in enumerate(cluster.NAMES)}
    first, second = NameServer("127.0.0.2", addresses), NameServer("127.0.0.3", addresses)
    cluster.replace("/etc/resolv.conf", "nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
    cluster.replace("/etc/nsswitch.conf", "hosts: files dns\n")
    for node in range(3):
        cluster.start(node)
    if cluster.form().returncode:
        cannot_tell("the cluster did not form")

    first.is_silent = "--control" not in sys.argv
    began = time.time()
    socket.create_connection((cluster.NAMES[0], cluster.ports[0])).close()
    connected = time.time() - began
    for node in (1, 2):
        cluster.kill(node)
        cluster.start(node)
    took = within(90, lambda: all(map(cluster.is_serving, range(3))))
    sys.stderr.write((cluster.folder / "1.log").read_text()[-600:])
    serving = sum(map(cluster.is_serving, range(3)))
    verdict(
        took is not None and took < 30,
        f"{serving} of 3 nodes serve {took or 90:.0f} s after two restarted; a look-up takes {connected:.1f} s",
    )
