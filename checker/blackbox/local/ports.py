"""Ports that stay ours while their node is starting or dead.

They lie below the ephemeral range, so no connection takes one by chance. Other checkers on this
machine keep off them because we lock those bytes of a shared file for as long as we run.
"""

import fcntl
import random
import socket
import tempfile
from pathlib import Path


class Ports:
    def __init__(self) -> None:
        self._locks = (Path(tempfile.gettempdir()) / "tidewater-checker.ports").open("a")
        self._taken: set[int] = set()

    def take(self, count: int) -> range:
        for first in random.sample(range(9000, 10000 - count), 500):
            ports = range(first, first + count)
            if self._taken.isdisjoint(ports) and self._claim(ports):
                self._taken.update(ports)
                return ports
        raise SystemExit(f"error: no {count} ports in a row are free between 9000 and 9999")

    def _claim(self, ports: range) -> bool:
        try:
            fcntl.lockf(self._locks, fcntl.LOCK_EX | fcntl.LOCK_NB, len(ports), ports.start)
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            return False
        return True
