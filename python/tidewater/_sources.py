"""Iterators that a failed call has read. They will not give those rows again.

Sent once more, such an iterator would pass for an empty batch, or for a whole one that lacks its start.
So it is remembered from before its first row is read, until a call succeeds.
"""

import weakref
from collections import deque
from collections.abc import Iterator, MappingView, Set, Sized
from contextlib import suppress
from dataclasses import dataclass

from ._rows import Content

#: An iterator that takes no weak reference is kept alive here, so only the latest are remembered.
MOST_REMEMBERED = 4096


@dataclass
class Reading:
    """What one call took from a source of rows."""

    #: Either keeps the source alive, or forgets this when it goes, so that its address means no other.
    source: object
    input: str
    is_finished: bool = False
    had_rows: bool = False
    #: Its rows, until they are refused or a batch's id carries them.
    unsent: Content | None = None
    #: Whether this call's id carries an earlier call's rows, so that the source may be used up.
    is_carried: bool = False

    def finish(self, content: Content) -> Content:
        """The source has now given this `content`. Returns what to send."""
        if content.has_rows:
            self.had_rows, self.unsent = True, content
        self.is_finished = True
        if content.has_rows or self.is_carried or not self.had_rows:
            return content
        if self.unsent:
            return self.unsent
        raise ValueError("an earlier call, which failed, has used up this iterator; give a new one")


#: By the source's address. Any client may be given the resend.
_readings: dict[int, Reading] = {}


def begin(rows: object, input: str, is_carried: bool) -> Reading:
    """A call is about to read `rows`."""
    is_iterator = hasattr(rows, "__next__")
    # A length alone proves nothing: a progress bar has one, even around an iterator.
    holds_rows = isinstance(rows, (Set, MappingView)) or (isinstance(rows, Sized) and hasattr(rows, "__getitem__"))
    if holds_rows and not is_iterator:
        return Reading(rows, input)
    earlier = _readings.get(id(rows))
    starts_afresh = hasattr(rows, "__arrow_c_stream__") and not is_iterator
    if earlier and not starts_afresh and not earlier.is_finished:
        raise ValueError("an earlier call broke off while it read this iterator, and sent nothing; give a new one")
    reading = earlier or _remember(rows, input)
    if reading.input != input:
        reading.input, reading.unsent = input, None
    reading.is_finished, reading.is_carried = False, is_carried
    return reading


def note_refusal(rows: object) -> None:
    """The rows are refused. A database's cursor is read to its end, so any that it gives later are a new query's."""
    let_rows_go(rows)
    reading = _readings.get(id(rows))
    if reading and not reading.is_finished and isinstance(rows, Iterator) and hasattr(rows, "execute"):
        # If it fails, it stays known as half read, and the refusal says more than that failure.
        with suppress(Exception):
            deque(rows, maxlen=0)
            reading.is_finished = reading.had_rows = True


def let_rows_go(rows: object) -> None:
    """The rows are refused, or an id carries them. Their source stays known as used."""
    if reading := _readings.get(id(rows)):
        reading.unsent = None


def forget(rows: object) -> None:
    """The rows are saved."""
    _readings.pop(id(rows), None)


def _remember(rows: object, input: str) -> Reading:
    address = id(rows)
    try:
        source: object = weakref.ref(rows, lambda _: _readings.pop(address, None))
    except TypeError:
        source = rows
    for oldest in list(_readings)[:-MOST_REMEMBERED]:
        _readings.pop(oldest, None)
    return _readings.setdefault(address, Reading(source, input))
