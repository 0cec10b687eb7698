"""A TCP relay in front of a node, for a test to damage what passes through."""

import socket
import threading
from contextlib import suppress


class Relay:
    """Passes connections on to `address`, but hangs up after `cut_after` bytes of reply, if set.
    It also hangs up instead of passing on a request that has the bytes `cut_at`.

    `sent` and `received` have what each connection has carried to the node, and back.
    """

    def __init__(self, address, cut_after=None):
        host, port = address.split(":")
        self.cut_after = cut_after
        self.cut_at: bytes | None = None
        self.sent, self.received = [], []
        self._target = host, int(port)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _is_cut(self, data: bytes) -> bool:
        return self.cut_at is not None and self.cut_at in data

    def _accept(self):
        with suppress(OSError):
            while True:
                near = self._listener.accept()[0]
                far = socket.create_connection(self._target)
                self.sent.append(sent := bytearray())
                self.received.append(received := bytearray())
                for ends in [(near, far, None, sent, self._is_cut), (far, near, self.cut_after, received)]:
                    threading.Thread(target=_copy, args=ends, daemon=True).start()


def _copy(source, sink, left, carried, is_cut=lambda _: False):
    with suppress(OSError):
        while (data := source.recv(1 << 16)[:left]) and not is_cut(data):
            carried += data
            sink.sendall(data)
            if left is not None and not (left := left - len(data)):
                break
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
