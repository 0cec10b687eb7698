"""Sources that may give their rows only once, such as iterators.

Sent once more, such a source would pass for an empty batch, or for a whole one that lacks its start. So it is an error
if one gives no rows. And one that a failed call has read may come back inside another, as in `tqdm(rows)`. So that
thread's next such source must give the very same rows, unless the caller has discarded those.
"""

import threading
import weakref
from collections import deque
from collections.abc import Iterator, MappingView, Set, Sized
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from ._rows import Content

#: An iterator that takes no weak reference is kept alive here, so only the latest are remembered.
MOST_REMEMBERED = 4096


_USED_UP = "this iterator has no rows, so it may be used up; give a new one, or a list"
_AFTER_A_FAILURE = (
    "an earlier call, which failed, took rows from an iterator, and this one may hold only what is left of those; send "
    "a list, or if no row is left out, call `tidewater.discard_unsent()` first"
)


@dataclass
class Reading:
    """What one call took from a source of rows."""

    #: Either keeps the source alive, or forgets this when it goes, so that its address means no other.
    source: object
    input: str
    is_finished: bool = False
    #: Its rows, until they are refused or a batch's id carries them.
    unsent: Content | None = None
    #: A hash of them, once it has given them all.
    digest: int | None = None
    #: Whether this call's id carries an earlier call's rows, so that the source may be used up.
    is_carried: bool = False
    may_repeat: bool = False

    def finish(self, content: Content) -> Content:
        """The source has now given this `content`. Returns what to send."""
        if self.may_repeat:
            return content
        if content.has_rows:
            self.unsent, self.digest = content, _digest(content)
        self.is_finished = True
        failed = _thread.unsaved
        if not (content.has_rows or self.is_carried or self.unsent):
            if failed is self and self.digest is None:
                _thread.unsaved = None
            raise ValueError(_USED_UP)
        if failed is not self and not self.is_carried:
            if failed and failed.digest != self.digest:
                raise ValueError(_AFTER_A_FAILURE)
            _thread.unsaved = self
        return content if content.has_rows or self.is_carried else self.unsent or content


class _Thread(threading.local):
    #: The reading whose rows this thread has taken, and has not saved.
    unsaved: Reading | None = None


_thread = _Thread()
#: By the source's address. Any client may be given the resend.
_readings: dict[int, Reading] = {}


def discard_unsent() -> None:
    """Say that this thread's next iterator is not what is left of one that a failed `send` has read."""
    _thread.unsaved = None


def may_repeat(rows: object) -> bool:
    """Whether it gives the same rows each time. A length alone proves nothing: a progress bar has one."""
    holds_rows = isinstance(rows, (Set, MappingView)) or (isinstance(rows, Sized) and hasattr(rows, "__getitem__"))
    return holds_rows and not hasattr(rows, "__next__")


def begin(rows: object, input: str, is_carried: bool) -> Reading:
    """A call is about to read `rows`."""
    if may_repeat(rows) or not (hasattr(rows, "__iter__") or hasattr(rows, "__arrow_c_stream__")):
        return Reading(rows, input, may_repeat=True)
    earlier, failed = _readings.get(id(rows)), _thread.unsaved
    starts_afresh = hasattr(rows, "__arrow_c_stream__") and not hasattr(rows, "__iter__")
    if earlier and not starts_afresh and not earlier.is_finished:
        raise ValueError("an earlier call broke off while it read this iterator, and sent nothing; give a new one")
    if failed and failed is not earlier and failed.digest is None and not is_carried:
        raise ValueError(_AFTER_A_FAILURE)
    reading = earlier or _remember(rows, input)
    if reading.input != input:
        reading.input, reading.unsent = input, None
    reading.is_finished, reading.is_carried = False, is_carried
    _thread.unsaved = failed or reading
    return reading


def note_refusal(rows: object) -> None:
    """The rows are refused. A database's cursor is read to its end, so any that it gives later are a new query's."""
    let_rows_go(rows)
    reading = _readings.get(id(rows))
    if reading and not reading.is_finished and isinstance(rows, Iterator) and hasattr(rows, "execute"):
        # If it fails, it stays known as half read, and the refusal says more than that failure.
        with suppress(Exception):
            deque(rows, maxlen=0)
            reading.is_finished = True


def let_rows_go(rows: object) -> None:
    """The rows are refused, or an id carries them. Their source stays known as used."""
    if reading := _readings.get(id(rows)):
        reading.unsent = None


def forget(rows: object, content: Content) -> None:
    """The rows are saved, as this `content`."""
    reading, failed = _readings.pop(id(rows), None), _thread.unsaved
    if failed and (failed is reading or failed.digest == _digest(content)):
        _thread.unsaved = None


@contextmanager
def dry_run(rows: object) -> Iterator[Reading]:
    """A call that reads `rows` and saves nothing. If it breaks off, what it leaves of them must not pass for all."""
    failed = _thread.unsaved
    # It can lose nothing, so it may read what a failed call has left.
    _thread.unsaved = None
    try:
        reading = begin(rows, "", False)
        yield reading
        _readings.pop(id(rows), None)
        _thread.unsaved = None
    finally:
        _thread.unsaved = failed or _thread.unsaved


def _digest(content: Content) -> int:
    """The same rows may be sent again with another option."""
    return hash((content.body, *(it.body for it in content.pieces)))


def _remember(rows: object, input: str) -> Reading:
    address = id(rows)
    try:
        source: object = weakref.ref(rows, lambda _: _readings.pop(address, None))
    except TypeError:
        source = rows
    for oldest in list(_readings)[:-MOST_REMEMBERED]:
        _readings.pop(oldest, None)
    return _readings.setdefault(address, Reading(source, input))
