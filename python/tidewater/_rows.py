"""Rows or a table, encoded once so that every attempt sends the same bytes."""

import csv
import io
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, Protocol

ARROW = "application/vnd.apache.arrow.stream"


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


def encode(rows: Rows, columns: Sequence[str]) -> Content:
    """A batch that holds the named columns."""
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
    for row in rows:
        writer.writerow([row[name] for name in columns] if isinstance(row, Mapping) else row)
    return Content("text/csv", text.getvalue().encode(), text.tell() > header_ends)
