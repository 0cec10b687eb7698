"""Whatever its clients do within the stated limits, a small node keeps to a share of its budget for them."""

import re
import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from cluster import PROGRAM, Cluster


@pytest.fixture
def node(tmp_path):
    cluster = Cluster(tmp_path / "cluster", "manual", nodes=1, more_flags=["--ids", "text"])
    flags = ["--config", cluster.folder / "cluster.toml", "--data", tmp_path / "data", "--memory", "1GiB"]
    cluster.processes[0] = subprocess.Popen([PROGRAM, "node", "--id", "0", *flags])
    try:
        cluster.form()
        cluster.client().status()
        yield cluster
    finally:
        cluster.stop()


@pytest.fixture
def ask(node):
    """Makes a request on a connection of its own, and waits for the start of the reply."""

    def ask(path):
        connection = stack.enter_context(socket.socket())
        # Otherwise the kernel would hold megabytes for it.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        connection.settimeout(60)
        connection.connect(("127.0.0.1", node.port))
        connection.sendall(f"GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n".encode())
        with suppress(ConnectionError):
            connection.recv(4096)
        return connection

    with ExitStack() as stack:
        yield ask


def mebibytes(node):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{node.processes[0].pid}/status").read_text())[1]) >> 10


def test_pages_that_nobody_reads_take_a_share_of_the_memory(node, ask):
    client, hub = node.client(), "h" * 100
    client.close(client.send([(hub, f"{n:0100}", 1) for n in range(10_000)]))
    client.wait_for(0)
    assert len(client.links(hub)) == 10_000
    before = mebibytes(node)
    for _ in range(300):
        ask(f"/v1/accounts/{hub}/links?limit=10000")
    # The pages come to about 700 MiB. However many are asked for, the node grows by about 300.
    assert mebibytes(node) - before < 400
    assert len(client.links(hub)) == 10_000


def test_connections_that_have_made_a_request_cannot_all_keep_long_heads(node, ask):
    connections, kept = [ask("/v1/admission?producer=p&bytes=1") for _ in range(400)], 0
    for connection in connections:
        with suppress(ConnectionError):
            connection.sendall(b"GET /healthz HTTP/1.1\r\nhost: localhost\r\nx-pad: " + b"a" * 120_000 + b"\r\n\r\n")
            kept += b" 200 " in connection.recv(4096)
    # Their buffers have 32 MiB between them.
    assert 100 < kept < 200
    assert node.client().send([(f"a{n}", f"b{n}", 1) for n in range(50_000)]) == 0
