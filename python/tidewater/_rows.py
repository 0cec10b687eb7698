"""Rows or a table, encoded once so that every attempt sends the same bytes."""

import csv
import io
import sys
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol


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


def encode(rows: Rows, columns: Sequence[str]) -> Content:
    """A batch that holds the named columns."""
    if hasattr(rows, "__arrow_c_stream__"):
        return _arrow(rows, list(columns))
    text = io.StringIO()
    # With any other ending of lines, some versions of Python leave a carriage return unquoted.
    writer = csv.writer(text, lineterminator="\r\n")
    writer.writerow(columns)
    header_ends = text.tell()
    for row in rows:
        writer.writerow([row[name] for name in columns] if isinstance(row, Mapping) else row)
    return Content("text/csv", text.getvalue().encode(), text.tell() > header_ends)


def _arrow(rows: Any, columns: list[str]) -> Content:
    try:
        import pyarrow
    except ImportError as missing:
        raise ImportError("sending a table needs pyarrow: pip install pyarrow") from missing
    # Other columns of a pandas frame may hold objects that Arrow cannot convert.
    pandas = sys.modules.get("pandas")
    if pandas is not None and isinstance(rows, pandas.DataFrame):
        rows = rows[columns]
    table = pyarrow.table(rows).select(columns).replace_schema_metadata()
    body = io.BytesIO()
    with pyarrow.ipc.new_stream(body, table.schema) as writer:
        writer.write_table(table)
    return Content("application/vnd.apache.arrow.stream", body.getvalue(), table.num_rows > 0)
