"""Rows or a table, encoded once so that every attempt sends the same bytes."""

import csv
import io
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence, Sized
from dataclasses import dataclass, field, replace
from typing import Any, Protocol, cast
from urllib.parse import urlencode

from ._columns import places, shown
from ._errors import Refused
from ._values import as_field, as_id, as_shown, flattened

ARROW = "application/vnd.apache.arrow.stream"
#: Any column takes these types as they are.
PLAIN = frozenset({int, str})
#: A node is shown about so much of the rows at a time.
SHOWN_BYTES = 2 << 20


class Table(Protocol):
    """A pandas, polars or Arrow table, or anything else that speaks Arrow's C interface."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Rows = Table | Iterable[Sequence[object] | Mapping[str, object]]


@dataclass(frozen=True)
class Content:
    """A batch, as it is sent."""

    content_type: str
    body: bytes
    has_rows: bool
    #: The batches of a table that is too large for one. This batch then holds none of the rows.
    pieces: tuple["Content", ...] = ()
    #: For one of those, the epoch that was open when the table was begun. It waits for no later epoch's close.
    begun: int | None = None
    #: The same rows with their other columns, if they have any, which a node judges and does not store.
    shown: tuple["Content", ...] = field(default=(), compare=False)
    #: What the sender says that the rows mean, as a URL's query.
    query: str = ""

    def at(self, path: str) -> str:
        """The `path`, with that query."""
        return f"{path}{'&' if '?' in path else '?'}{self.query}" if self.query else path


def encode(
    rows: Rows,
    columns: Sequence[str],
    ids: Collection[str] = (),
    ignore: Collection[str] = (),
    allow_ids: Collection[str] = (),
) -> Content:
    """A batch that holds the named columns. Those among `ids` hold accounts."""
    query = urlencode([("allow_id", it) for it in sorted(allow_ids)])
    if is_table(rows):
        # Only tables need pyarrow.
        from ._tables import streams

        pieces, judged = (
            tuple(Content(ARROW, body, True, query=query) for body in bodies)
            for bodies in streams(rows, columns, ids, ignore)
        )
        if len(pieces) == 1:
            return replace(pieces[0], shown=judged)
        return replace(encode([], columns), has_rows=bool(pieces), pieces=pieces, shown=judged)
    refuse_lazy(rows)
    text, others = io.StringIO(), _Others(columns, query)
    # With any other ending of lines, some versions of Python leave a carriage return unquoted.
    writer = csv.writer(text, lineterminator="\r\n")
    writer.writerow(columns)
    header_ends = text.tell()
    writer.writerows(_checked(cast(Iterable[Any], rows), columns, ids, ignore, others))
    return Content("text/csv", text.getvalue().encode(), text.tell() > header_ends, shown=others.end(), query=query)


def is_table(rows: object) -> bool:
    """Older frames do not speak Arrow's C interface."""
    frames = (getattr(sys.modules.get(it), "DataFrame", ()) for it in ("pandas", "polars"))
    return hasattr(rows, "__arrow_c_stream__") or any(isinstance(rows, it) for it in frames)


def refuse_lazy(rows: object) -> None:
    """Raise `Refused` for a frame that is only a plan."""
    if hasattr(rows, "collect") and not hasattr(rows, "__iter__"):
        raise Refused(f"a {type(rows).__name__} holds no rows yet; send what its `collect()` gives")


class _Others:
    """The rows that have other fields than those that are read, as batches that have these too."""

    def __init__(self, columns: Sequence[str], query: str) -> None:
        self._columns, self._query = columns, query
        self._texts: dict[tuple[str, ...], list[io.StringIO]] = {}

    def add(self, row: Sequence[object], others: dict[str, str]) -> None:
        texts = self._texts.setdefault(tuple(others), [])
        if not texts or texts[-1].tell() > SHOWN_BYTES:
            texts.append(io.StringIO())
            csv.writer(texts[-1], lineterminator="\r\n").writerow([*self._columns, *others])
        csv.writer(texts[-1], lineterminator="\r\n").writerow([*row, *others.values()])

    def end(self) -> tuple[Content, ...]:
        bodies = (text.getvalue().encode(errors="replace") for texts in self._texts.values() for text in texts)
        return tuple(Content("text/csv", body, True, query=self._query) for body in bodies)


def _checked(
    rows: Iterable[Any], columns: Sequence[str], ids: Collection[str], ignore: Collection[str], others: _Others
) -> Iterator[Sequence[object]]:
    """Each row's fields, in the order of the `columns`. Those that have more are added to the `others`."""
    readers = [as_id if name in ids else as_field for name in columns]
    keys_by_names: dict[tuple[type, tuple[Any, ...]], tuple[Sequence[int], Sequence[int]]] = {}
    for number, row in enumerate(rows, 1):
        unread = None
        if type(row) not in (tuple, list):
            if names := _names(row):
                if (shape := (type(row), names)) not in keys_by_names:
                    read = _places(names, columns, ignore, isinstance(row, Mapping))
                    keys_by_names[shape] = read, shown(names, read, ignore)
                values = list(row.values() if isinstance(row, Mapping) else row)
                read, judged = keys_by_names[shape]
                if judged:
                    fields = flattened({names[at]: values[at] for at in judged})
                    unread = {name: as_shown(it) for name, it in fields if "." not in name or shown([name], (), ignore)}
                row = [values[at] for at in read]
            elif isinstance(row, (str, bytes, set, frozenset)) or not isinstance(row, (Iterable, Sized)):
                raise Refused(f"row {number} must be a tuple or a dict, not the {type(row).__name__} {row!r}")
            else:
                row = list(cast(Iterable[Any], row))
        elif not row:
            # This is what `csv.reader` makes of a blank line.
            continue
        if len(row) != len(columns):
            raise Refused(f"row {number} has {len(row)} fields, but the columns are {list(columns)}")
        if not PLAIN.issuperset(map(type, row)):
            try:
                row = [reader(value) for reader, value in zip(readers, row, strict=True)]
            except TypeError as error:
                raise Refused(f"row {number}: {error}") from None
        if unread:
            others.add(row, unread)
        yield row


def _names(row: Any) -> tuple[Any, ...]:
    """What a named tuple, a numpy record or a mapping calls its fields."""
    names = getattr(row, "_fields", None) or getattr(getattr(row, "dtype", None), "names", None)
    return tuple(names or getattr(row, "keys", tuple)())


def _places(names: Sequence[Any], columns: Sequence[str], ignore: Collection[str], is_mapping: bool) -> Sequence[int]:
    """Where a row with those `names` has each column."""
    if is_mapping:
        return places(names, columns, ignore)
    wanted, found = [name.lower() for name in columns], [str(name).strip().lower() for name in names]
    # pandas puts a frame's index first, unasked. It is a column only if all the others are there by name.
    if found[0] == "index" and found[1:] != wanted[1:]:
        return places(names, columns, ignore)
    # A named tuple can have no field `from`. So its order counts, unless its names contradict that.
    if len(found) == len(wanted) and all(it == own or it not in wanted for it, own in zip(found, wanted, strict=True)):
        return range(len(names))
    return places(names, columns, ignore)
