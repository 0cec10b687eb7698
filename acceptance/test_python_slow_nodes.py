"""The Python client leaves a node that says that it is short of processor time."""

import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import tidewater


def takers(slow, batches):
    """The node that takes each batch, of two nodes of which these are `slow`."""
    taken = []

    class Node(BaseHTTPRequestHandler):
        def do_PUT(self):
            self.rfile.read(int(self.headers["content-length"]))
            taken.append(servers.index(self.server))
            self.do_GET()

        def do_GET(self):
            body = b'{"epoch": 0, "open_epoch": 0}'
            self.send_response(200)
            self.send_header("tidewater-cluster", "a")
            if servers.index(self.server) in slow:
                self.send_header("tidewater-slow", "true")
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ExitStack() as stack:
        servers = [ThreadingHTTPServer(("127.0.0.1", 0), Node) for _ in range(2)]
        for server in servers:
            threading.Thread(target=stack.enter_context(server).serve_forever).start()
            stack.callback(server.shutdown)
        client = tidewater.Client([f"127.0.0.1:{server.server_port}" for server in servers])
        for _ in range(batches):
            client.send([(1, 2, 1)])
    return taken


def test_batches_leave_a_slow_node_and_stay_with_a_quick_one():
    assert takers({0}, 4) == [0, 1, 1, 1]


def test_batches_do_not_go_to_and_fro_when_every_node_is_slow(monkeypatch):
    monkeypatch.setattr("tidewater._failover.SHORTEST_STAY", 3600)
    assert takers({0, 1}, 4) == [0, 1, 1, 1]
