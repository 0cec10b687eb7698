"""What no two processes may share.

A child of `fork` inherits its parent's memory. It must not use the parent's sockets, or each would
read the other's replies; nor its sessions, or their batch ids would collide; nor its locks, which
may be held by threads that the child does not have.
"""

import os
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any, Generic, TypeVar

T = TypeVar("T")

#: How many forks led to this process. Its id is not enough, since an ancestor's may be used again.
#: Nor is this count, since a server that is written in C may fork without telling Python.
_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def this_process() -> tuple[int, int]:
    """Differs from what any ancestor of this process got."""
    return os.getpid(), _forks


class PerProcess(Generic[T]):
    """A value that each process makes for itself. So does each copy that is made by pickling."""

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._values: dict[tuple[int, int], T] = {}

    def get(self) -> T:
        process = this_process()
        if process not in self._values:
            # Threads that race here all get the first value that is stored.
            self._values.setdefault(process, self._make())
            for ancestor in self._values.copy().keys() - {process}:
                self._values.pop(ancestor, None)
        return self._values[process]

    def __reduce__(self) -> tuple[Any, ...]:
        return PerProcess, (self._make,)


def new_lock() -> AbstractContextManager[bool, None]:
    """A lock that a signal's handler can take while the code that it interrupted holds it."""
    return threading.RLock()
