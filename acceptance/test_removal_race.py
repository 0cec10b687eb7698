"""Just after a restart, the node that is asked to remove another may have yet to hear that the rest are up."""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from cluster import PROGRAM, Cluster


def test_a_refused_removal_is_believed_only_the_second_time(tmp_path: Path) -> None:
    reasons = iter(["stale news", "fresh news"])

    class Refuser(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["content-length"]))
            body = json.dumps({"status": 409, "code": "conflict", "title": "Conflict", "detail": next(reasons)})
            self.wfile.write(f"HTTP/1.0 409 Conflict\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode())

    cluster = Cluster(tmp_path / "cluster", "manual")
    with HTTPServer(("127.0.0.1", cluster.port), Refuser) as node:
        threading.Thread(target=node.serve_forever, daemon=True).start()
        done = subprocess.run([PROGRAM, "remove-node", cluster.folder, "2"], capture_output=True, text=True)
        node.shutdown()
    assert done.returncode == 1 and "fresh news" in done.stderr
