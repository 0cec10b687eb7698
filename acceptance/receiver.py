"""A receiver of posted alerts on loopback, which a test can make fail, hang and restart."""

import json
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from cluster import free_ports

#: What it may do with a message in place of answering: say nothing, or close the connection.
HANG, HANG_UP = "hang", "hang up"


class Receiver:
    def __init__(self) -> None:
        self.port = free_ports(1)
        self.url = f"http://127.0.0.1:{self.port}/alerts?secret=hush"
        #: Every message that came, with its headers, and those that it answered with a success.
        self.heard: list[tuple[dict[str, Any], dict[str, str]]] = []
        self.taken: list[dict[str, Any]] = []
        #: Gives a status, `HANG` or `HANG_UP`.
        self.fate: Callable[[dict[str, Any]], int | str] = lambda _: 204
        self._connections: list[socket.socket] = []
        self.start()

    def start(self) -> None:
        receiver = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                receiver._connections.append(self.connection)
                message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                receiver.heard.append((message, {name.lower(): it for name, it in self.headers.items()}))
                if isinstance(fate := receiver.fate(message), str):
                    self.close_connection = fate == HANG_UP
                    return
                receiver.taken += [message] if fate < 300 else []
                self.send_response_only(fate)
                self.send_header("Location", "/elsewhere")
                self.send_header("Content-Length", "0")
                self.end_headers()

        self._server = ThreadingHTTPServer(("127.0.0.1", self.port), Handler)
        threading.Thread(target=self._server.serve_forever, args=[0.02], daemon=True).start()

    def stop(self) -> None:
        self._server.shutdown()
        self._server.server_close()
        while self._connections:
            with suppress(OSError):
                self._connections.pop().shutdown(socket.SHUT_RDWR)

    def distinct(self) -> list[dict[str, Any]]:
        """What it has taken, less the repeats of a key."""
        return list({it["key"]: it for it in self.taken}.values())
