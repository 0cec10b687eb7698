"""HTTP to one node at a time, with every exchange recorded."""

import json
import socket
import ssl
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import Any

from ..record import NO_REPLY, Exchange, Recorder, now

BROKEN = (OSError, HTTPException)


@dataclass
class Target:
    """Where the nodes are. `credentials` is the folder that `tidewater init --hosts` wrote."""

    addresses: list[str]
    credentials: Path | None

    def __post_init__(self) -> None:
        self._tls = None
        if self.credentials:
            self._tls = ssl.create_default_context(cafile=self.credentials / "ca.pem")

    def connect(self, node: int, timeout: float) -> HTTPConnection:
        if self._tls:
            return HTTPSConnection(self.addresses[node], timeout=timeout, context=self._tls)
        return HTTPConnection(self.addresses[node], timeout=timeout)

    def authorization(self, role: str) -> dict[str, str]:
        if not self.credentials:
            return {}
        token = (self.credentials / f"{role}.token").read_text().strip()
        return {"Authorization": f"Bearer {token}"}

    def probe(self, node: int, path: str) -> str | None:
        """The body of a 200, unrecorded."""
        connection = self.connect(node, timeout=5)
        try:
            connection.request("GET", path, headers=self.authorization("read"))
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except BROKEN:
            return None
        finally:
            connection.close()


@dataclass
class Request:
    """`kind` and `ask` say in the record what the rest asks of the node."""

    kind: str
    ask: dict[str, Any]
    method: str
    path: str
    body: bytes = b""
    role: str = "read"
    #: Promise this many bytes more than the body has, and then hang up.
    withheld: int = 0
    headers: Mapping[str, str] | None = None
    parse: Callable[[bytes], Any] | None = json.loads


class Caller:
    """One thread's connections."""

    def __init__(self, target: Target, recorder: Recorder, timeout: float) -> None:
        self._target, self._recorder, self._timeout = target, recorder, timeout
        self._connections: dict[int, HTTPConnection] = {}
        #: The rest of the last reply, if its request had no `parse`.
        self.stream: HTTPResponse | None = None

    def call(self, node: int, request: Request) -> Exchange:
        exchange = Exchange(request.kind, node, request.ask, now(), 0, NO_REPLY)
        try:
            response = self._send(node, request)
            if response.status != 200:
                exchange.reply = json.loads(response.read())
            elif request.parse:
                exchange.reply = request.parse(response.read())
            else:
                self.stream = response
            exchange.status = response.status
            exchange.cluster = response.getheader("Tidewater-Cluster")
        except BROKEN as error:
            exchange.reply = repr(error)
        exchange.received = now()
        self._recorder.note(exchange)
        if exchange.status != 200:
            self.hang_up(node)
        return exchange

    def hang_up(self, node: int) -> None:
        if connection := self._connections.pop(node, None):
            connection.close()

    def _send(self, node: int, request: Request) -> HTTPResponse:
        if node not in self._connections:
            self._connections[node] = self._target.connect(node, self._timeout)
        connection = self._connections[node]
        headers = self._target.authorization(request.role) | dict(request.headers or {})
        headers["Content-Length"] = str(len(request.body) + request.withheld)
        connection.request(request.method, request.path, request.body, headers)
        if request.withheld:
            connection.sock.shutdown(socket.SHUT_RDWR)
            raise ConnectionAbortedError("we hung up in the middle of the body")
        return connection.getresponse()
