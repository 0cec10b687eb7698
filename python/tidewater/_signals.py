"""Telling what a signal's handler raised from a failure of the network.

urllib3 takes any `OSError`, and so a handler's `TimeoutError`, for its socket's. Only the traceback differs.
"""

import signal
from traceback import walk_tb
from typing import Any


def is_interruption(error: BaseException) -> bool:
    """Whether `error` is no ordinary exception, or was raised by a handler that is still installed."""
    handlers = {_code(signal.getsignal(number)) for number in signal.valid_signals()}
    return not isinstance(error, Exception) or any(it.f_code in handlers for it, _ in walk_tb(error.__traceback__))


def raise_interruption_in(error: BaseException) -> None:
    """Raise whatever interruption `error` is wrapped around."""
    for inner in (error.__cause__, *error.args):
        if isinstance(inner, BaseException):
            if is_interruption(inner):
                raise inner from None
            raise_interruption_in(inner)


def _code(handler: Any) -> object:
    """That of a function, a method, a `functools.partial` or a callable object."""
    handler = getattr(handler, "func", handler)
    return getattr(handler, "__code__", None) or getattr(type(handler).__call__, "__code__", None)
