"""A pandas, polars or Arrow table as the Arrow streams that a node takes."""

import io
import sys
from collections.abc import Iterator, Sequence
from typing import Any

from ._columns import places

try:
    import pyarrow
except ImportError as missing:
    raise ImportError("sending a table needs pyarrow: pip install pyarrow") from missing

#: The largest body that a node takes.
LARGEST_BATCH_BYTES = 32 << 20
#: A larger table is cut into pieces that even a node with little memory can take.
PIECE_ROWS = 64_000
PIECE_BYTES = 2 << 20


def streams(rows: Any, columns: Sequence[str]) -> list[bytes]:
    """Those columns as one stream, or as several if they are too large, or as none if empty."""
    table = _select(rows, columns)
    if table.num_rows == 0:
        return []
    table = pyarrow.table([_plain(column) for column in table.columns], names=list(columns))
    if table.nbytes <= LARGEST_BATCH_BYTES and len(whole := _stream(table)) <= LARGEST_BATCH_BYTES:
        return [whole]
    starts = range(0, table.num_rows, PIECE_ROWS)
    return [piece for start in starts for piece in _pieces(table.slice(start, PIECE_ROWS))]


def _select(rows: Any, columns: Sequence[str]) -> Any:
    # A frame's other columns may hold objects that Arrow cannot convert, so they go first.
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
    if pandas is not None and isinstance(rows, pandas.DataFrame):
        frame = rows.iloc[:, places(list(rows.columns), columns)]
        return pyarrow.Table.from_pandas(frame, preserve_index=False)
    if polars is not None and isinstance(rows, polars.DataFrame):
        return pyarrow.table(rows[:, places(rows.columns, columns)])
    table = pyarrow.table(rows)
    return table.select(places(table.column_names, columns))


def _plain(column: Any) -> Any:
    """The same values in a type that a node reads, and whose slices hold only their own bytes."""
    kind = column.type
    if pyarrow.types.is_dictionary(kind):
        return pyarrow.chunked_array(_plain(chunk.dictionary).take(chunk.indices) for chunk in column.chunks)
    if getattr(kind, "extension_name", None) == "arrow.uuid":
        return pyarrow.array([it and str(it) for it in column.to_pylist()], pyarrow.large_string())
    if pyarrow.types.is_decimal(kind):
        try:
            return column.cast(pyarrow.decimal128(38, 0)).cast(pyarrow.large_string())
        except pyarrow.ArrowInvalid:
            # Some have fractions, which the input may or may not take.
            return column.cast(pyarrow.large_string())
    return column.cast(pyarrow.large_string()) if str(kind) == "string_view" else column


def _pieces(table: Any) -> Iterator[bytes]:
    # The same rows must give the same bytes, whichever chunks and buffers they lay in.
    table = pyarrow.table([pyarrow.concat_arrays(it.chunks) for it in table.columns], names=table.column_names)
    if table.nbytes <= PIECE_BYTES or table.num_rows == 1:
        yield _stream(table)
    else:
        yield from _pieces(table.slice(0, table.num_rows // 2))
        yield from _pieces(table.slice(table.num_rows // 2))


def _stream(table: Any) -> bytes:
    body = io.BytesIO()
    with pyarrow.ipc.new_stream(body, table.schema) as writer:
        writer.write_table(table)
    return body.getvalue()
