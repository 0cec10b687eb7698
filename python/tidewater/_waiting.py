"""Waiting for a node on another thread, so that this one can ask whether the node is still there."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")

#: However quick the replies have been, a node has this long for each, and as long again for a probe.
SHORTEST_PATIENCE = 0.15


class Pace:
    """How long replies of one kind take. A slow one counts at once, and is forgotten over a few dozen."""

    def __init__(self) -> None:
        self._usual: float | None = None

    def note(self, took: float) -> None:
        self._usual = max(took, 0.9 * (self._usual or 0.0) + 0.1 * took)

    def patience(self, longest: float) -> float:
        """How long a reply may take before that is odd. It is the `longest` until one has been timed."""
        return longest if self._usual is None else min(longest, max(3 * self._usual, SHORTEST_PATIENCE))


def start(call: Callable[[], T], result: Future[T]) -> Future[T]:
    """Have a new thread fill in `result`, unless one has begun to. It does not keep the process from ending."""

    def run() -> None:
        try:
            result.set_result(call())
        except Exception as error:
            result.set_exception(error)

    if not (result.running() or result.done()) and result.set_running_or_notify_cancel():
        threading.Thread(target=run, daemon=True).start()
    return result
