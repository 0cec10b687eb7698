"""Rows or a table, encoded once so that every attempt sends the same bytes."""

import csv
import io
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence, Sized
from dataclasses import dataclass, replace
from typing import Any, Protocol, cast

from ._columns import places
from ._errors import Refused
from ._values import as_field, as_id

ARROW = "application/vnd.apache.arrow.stream"
#: Any column takes these types as they are.
PLAIN = frozenset({int, str})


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


def encode(rows: Rows, columns: Sequence[str], ids: Collection[str] = ()) -> Content:
    """A batch that holds the named columns. Those among `ids` hold accounts."""
    if hasattr(rows, "__arrow_c_stream__"):
        # Only tables need pyarrow.
        from ._tables import streams

        pieces = tuple(Content(ARROW, body, True) for body in streams(rows, columns))
        if len(pieces) == 1:
            return pieces[0]
        return replace(encode([], columns), has_rows=bool(pieces), pieces=pieces)
    text = io.StringIO()
    # With any other ending of lines, some versions of Python leave a carriage return unquoted.
    writer = csv.writer(text, lineterminator="\r\n")
    writer.writerow(columns)
    header_ends = text.tell()
    writer.writerows(_checked(rows, columns, ids))
    return Content("text/csv", text.getvalue().encode(), text.tell() > header_ends)


def _checked(rows: Iterable[Any], columns: Sequence[str], ids: Collection[str]) -> Iterator[Sequence[object]]:
    """Each row's fields, in the order of the `columns`."""
    readers = [as_id if name in ids else as_field for name in columns]
    keys_by_names: dict[tuple[type, tuple[Any, ...]], Sequence[Any]] = {}
    for number, row in enumerate(rows, 1):
        if type(row) not in (tuple, list):
            if names := _names(row):
                if (shape := (type(row), names)) not in keys_by_names:
                    keys_by_names[shape] = _keys(names, columns, isinstance(row, Mapping))
                values = row if isinstance(row, Mapping) else list(row)
                row = [values[key] for key in keys_by_names[shape]]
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
                row = [read(value) for read, value in zip(readers, row, strict=True)]
            except TypeError as error:
                raise Refused(f"row {number}: {error}") from None
        yield row


def _names(row: Any) -> tuple[Any, ...]:
    """What a named tuple, a numpy record or a mapping calls its fields."""
    names = getattr(row, "_fields", None) or getattr(getattr(row, "dtype", None), "names", None)
    return tuple(names or getattr(row, "keys", tuple)())


def _keys(names: Sequence[Any], columns: Sequence[str], is_mapping: bool) -> Sequence[Any]:
    """Where a row with those `names` has each column: under which keys, or else at which places."""
    if is_mapping:
        return [names[place] for place in places(names, columns)]
    wanted, found = [name.lower() for name in columns], [str(name).strip().lower() for name in names]
    # pandas puts a frame's index first, unasked. It is a column only if all the others are there by name.
    if found[0] == "index" and found[1:] != wanted[1:]:
        return places(names, columns)
    # A named tuple can have no field `from`. So its order counts, unless its names contradict that.
    if len(found) == len(wanted) and all(it == own or it not in wanted for it, own in zip(found, wanted, strict=True)):
        return range(len(names))
    return places(names, columns)
