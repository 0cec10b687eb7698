"""Connections to nodes, which are kept open between requests."""

import queue
import socket
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection

#: How many idle connections are kept to each node.
IDLE_CONNECTIONS = 8
#: The kernel ends a connection that has been dead for half a minute, where it has these options.
KEEP_ALIVE = {"TCP_KEEPIDLE": 15, "TCP_KEEPINTVL": 5, "TCP_KEEPCNT": 3, "TCP_USER_TIMEOUT": 30_000}


class _Idle(queue.LifoQueue[Any]):
    """A stack that never waits. A `KeyboardInterrupt` can leave the usual one locked for good."""

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        try:
            return self.queue.pop()
        except IndexError:
            raise queue.Empty from None

    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        if self.qsize() >= self.maxsize:
            raise queue.Full
        self.queue.append(item)

    def qsize(self) -> int:
        return len(self.queue)


class HTTPConnectionPool(urllib3.HTTPConnectionPool):
    QueueCls = _Idle


class HTTPSConnectionPool(urllib3.HTTPSConnectionPool):
    QueueCls = _Idle


def new_pool(ca: str | None) -> urllib3.PoolManager:
    # An upload has no timeout, so only the kernel can end one whose machine has vanished.
    keep_alive = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)] + [
        (socket.IPPROTO_TCP, getattr(socket, name), value)
        for name, value in KEEP_ALIVE.items()
        if hasattr(socket, name)
    ]
    pool = urllib3.PoolManager(
        ca_certs=ca,
        maxsize=IDLE_CONNECTIONS,
        socket_options=[*HTTPConnection.default_socket_options, *keep_alive],
    )
    pool.pool_classes_by_scheme = {"http": HTTPConnectionPool, "https": HTTPSConnectionPool}
    return pool
