"""The Python client hands back the latest version of the membership that it has heard of."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import tidewater


def test_a_node_that_has_gone_back_is_told_of_the_latest_membership():
    versions, received = iter(["9", "10", "0", "0"]), []

    class Node(BaseHTTPRequestHandler):
        def do_GET(self):
            received.append(self.headers["tidewater-membership"])
            self.send_response(200)
            self.send_header("tidewater-cluster", "a")
            self.send_header("tidewater-membership", next(versions))
            self.send_header("content-length", "2")
            self.end_headers()
            self.wfile.write(b"{}")

    with ThreadingHTTPServer(("127.0.0.1", 0), Node) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = tidewater.Client([f"127.0.0.1:{server.server_port}"])
        for _ in range(4):
            client.status()
        server.shutdown()
    assert received == [None, "9", "10", "10"]
