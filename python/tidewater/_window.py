"""How a client finds the rate that its cluster can take, by the same rule as the Rust client."""

import bisect
import itertools
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

#: The window of a client that has never been refused, in batches.
WIDEST = 32.0
#: For this long after a 429, a client asks before it uploads a large batch.
ASK_FIRST_FOR = 30.0


class Window:
    """Of the batches that threads are sending, only the oldest few may be on their way.

    A 429 halves their number, and each window's worth of acknowledgements adds one. A batch for an
    earlier epoch counts as older, since the cluster may refuse later ones until it has that one.
    """

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._size = WIDEST
        self._unfinished: list[tuple[int, int]] = []
        self._numbers = itertools.count()
        self._narrowed_at = float("-inf")

    @contextmanager
    def join(self, epoch: int | None) -> Iterator[object]:
        """One batch's place in the order."""
        with self._changed:
            slot = (-1 if epoch is None else epoch, next(self._numbers))
            bisect.insort(self._unfinished, slot)
        try:
            yield slot
        finally:
            with self._changed:
                self._unfinished.remove(slot)
                self._changed.notify_all()

    def wait(self, slot: object, timeout: float) -> bool:
        """Wait until that batch is in the window, and say whether it is."""
        with self._changed:
            return self._changed.wait_for(
                lambda: slot in self._unfinished[: int(self._size)], timeout
            )

    def is_congested(self) -> bool:
        return time.monotonic() - self._narrowed_at < ASK_FIRST_FOR

    def acknowledged(self) -> None:
        with self._changed:
            self._size = min(self._size + 1 / self._size, WIDEST)

    def refused(self, sent_at: float) -> None:
        """An attempt that began at `sent_at` got 429. Those sent together count as one."""
        with self._changed:
            if self._narrowed_at < sent_at:
                self._size = max(min(self._size, len(self._unfinished)) / 2, 1)
                self._narrowed_at = time.monotonic()
