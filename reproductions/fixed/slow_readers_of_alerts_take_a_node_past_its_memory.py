"""Slow readers of the alert stream take a node past its memory budget, well within its 4,096 connections.

A node of 512 MiB has a few epochs of alerts, about one small ring. 3,000 subscribers follow them from the start, at
about 2 KB a second each. With --control the subscribers have nothing left to read.
"""

import resource
import socket
import ssl
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from guards_harness import Secured
from harness import csv, verdict

BUDGET_MIB, READERS, FIRST = 512, 3000, 10**15
readers: list[ssl.SSLSocket] = []
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def subscribe(_: int) -> None:
    plain = socket.socket()
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    plain.settimeout(30)
    try:
        plain.connect(("127.0.0.1", cluster.ports[0]))
        reader = cluster.tls.wrap_socket(plain, server_hostname="127.0.0.1")
        path = "/v1/alerts" if "--control" in sys.argv else "/v1/alerts?from=0"
        token = cluster.secrets["read"]
        reader.sendall(f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        reader.recv(12)
    except OSError:
        return
    reader.setblocking(False)
    readers.append(reader)


def read_slowly() -> None:
    while True:
        time.sleep(8)
        for reader in list(readers):
            try:
                taken = 0
                while taken < 16384 and (piece := reader.recv(16384)):
                    taken += len(piece)
            except (ssl.SSLWantReadError, OSError):
                pass


with Secured(1, "--epoch-every", "manual", "--workers", 2, node_flags=["--memory", f"{BUDGET_MIB}MiB"]) as cluster:
    cluster.put(csv([(FIRST, "true")], "account,value"), "flags")
    for delta in [1, -1] * 5:
        cluster.put(csv((FIRST, FIRST + it, delta) for it in range(1, 150)))
        cluster.finish()
    cluster.finish()
    before = cluster.mib(0)
    threading.Thread(target=read_slowly, daemon=True).start()
    list(ThreadPoolExecutor(8).map(subscribe, range(READERS)))
    time.sleep(2)
    reply = cluster.request(0, "PUT", "/v1/inputs/links/batches/p/0", csv([(1, 2, 1)]))
    peak = cluster.mib(0)
    verdict(
        peak <= BUDGET_MIB and reply[0] == 200,
        f"{len(readers)} readers took a node of {BUDGET_MIB} MiB from {before} to {peak}; one row then got {reply}",
    )
