"""A proxy between each pair of nodes, which can cut either direction.

A cut holds bytes back and tells neither end, as a dead switch does. When it heals, the stale bytes
arrive after all, if their connection is still there.
"""

import socket
import threading
from collections.abc import Iterable
from contextlib import suppress


class Proxy:
    def __init__(self) -> None:
        self._cuts: set[tuple[int, int]] = set()
        self._changed = threading.Condition()

    def cut(self, senders: Iterable[int], receivers: Iterable[int]) -> None:
        with self._changed:
            self._cuts |= {(a, b) for a in senders for b in receivers}

    def heal(self) -> None:
        with self._changed:
            self._cuts.clear()
            self._changed.notify_all()

    def mend(self, a: int, b: int) -> None:
        """Heals one link, both ways."""
        with self._changed:
            self._cuts -= {(a, b), (b, a)}
            self._changed.notify_all()

    def route(self, dialler: int, listener: int, port: int) -> str:
        """The address for `listener`, which is really on `port`, in `dialler`'s configuration."""
        if dialler == listener:
            return f"127.0.0.1:{port}"
        server = socket.create_server(("127.0.0.1", 0))
        threading.Thread(
            target=self._accept, args=(server, dialler, listener, port), daemon=True
        ).start()
        return f"127.0.0.1:{server.getsockname()[1]}"

    def _accept(self, server: socket.socket, dialler: int, listener: int, port: int) -> None:
        while True:
            arguments = (server.accept()[0], dialler, listener, port)
            threading.Thread(target=self._join, args=arguments, daemon=True).start()

    def _join(self, near: socket.socket, dialler: int, listener: int, port: int) -> None:
        self._pass(dialler, listener)
        with suppress(OSError), near, socket.create_connection(("127.0.0.1", port)) as far:
            back = threading.Thread(target=self._pump, args=(far, near, listener, dialler))
            back.daemon = True
            back.start()
            self._pump(near, far, dialler, listener)
            back.join()

    def _pump(self, source: socket.socket, sink: socket.socket, sender: int, receiver: int) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                self._pass(sender, receiver)
                sink.sendall(data)
        self._pass(sender, receiver)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def _pass(self, sender: int, receiver: int) -> None:
        with self._changed:
            self._changed.wait_for(lambda: (sender, receiver) not in self._cuts)
