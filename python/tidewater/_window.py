"""How a client finds the rate that its cluster can take, by the same rule as the Rust client.

A signal's handler may raise between any two lines, even in a `finally` or inside a
`threading.Condition`. Only `with` on a plain lock is sure to be undone, so a batch has its place for
exactly as long as its thread holds such a lock.
"""

import bisect
import itertools
import queue
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from ._process import new_lock

T = TypeVar("T")

#: The window of a client that has never been refused, in batches.
WIDEST = 32.0
#: For this long after a 429, a client asks before it uploads a large batch.
ASK_FIRST_FOR = 30.0


class Slot:
    """One batch's place in the order."""

    def __init__(self, epoch: int | None, number: int) -> None:
        self.place = -1 if epoch is None else epoch, number
        self.in_use = threading.Lock()
        self.wake_ups: queue.SimpleQueue[None] = queue.SimpleQueue()


class Window:
    """Of the batches that threads are sending, only the oldest few may be on their way.

    A 429 halves their number, and each window's worth of acknowledgements adds one. A batch for an
    earlier epoch counts as older, since the cluster may refuse later ones until it has that one.
    """

    def __init__(self) -> None:
        self._lock = new_lock()
        self._size = WIDEST
        self._unfinished: list[Slot] = []
        self._numbers = itertools.count()
        self._narrowed_at = float("-inf")
        #: When the cluster last showed that it is taking input.
        self.progress_at = float("-inf")

    def run(self, epoch: int | None, send: Callable[[Slot], T]) -> T:
        """Call `send` with a slot, which is given up however that call ends."""
        slot = Slot(epoch, next(self._numbers))
        try:
            with slot.in_use:
                with self._lock:
                    bisect.insort(self._unfinished, slot, key=lambda it: it.place)
                return send(slot)
        finally:
            # If this is interrupted, the others find out when their waits time out.
            for other in self._inside():
                if other.wake_ups.empty():
                    other.wake_ups.put(None)

    def wait(self, slot: Slot, timeout: float) -> bool:
        """Wait until that batch is in the window, and say whether it is."""
        until = time.monotonic() + timeout
        while slot not in self._inside():
            if (left := until - time.monotonic()) <= 0:
                return False
            with suppress(queue.Empty):
                slot.wake_ups.get(timeout=left)
        return True

    def _inside(self) -> list[Slot]:
        with self._lock:
            self._unfinished = [slot for slot in self._unfinished if slot.in_use.locked()]
            return self._unfinished[: int(self._size)]

    def is_congested(self) -> bool:
        return time.monotonic() - self._narrowed_at < ASK_FIRST_FOR

    def acknowledged(self) -> None:
        with self._lock:
            self._size = min(self._size + 1 / self._size, WIDEST)
            self.progress_at = time.monotonic()

    def refused(self, sent_at: float) -> None:
        """An attempt that began at `sent_at` got 429. Those sent together count as one."""
        with self._lock:
            if self._narrowed_at < sent_at:
                self._size = max(min(self._size, len(self._unfinished)) / 2, 1)
                self._narrowed_at = time.monotonic()
