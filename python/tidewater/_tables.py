"""A pandas, polars or Arrow table as the Arrow streams that a node takes."""

import io
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Any

from ._columns import DEFAULTS, defaulted, places, shown
from ._errors import Refused
from ._values import LONGEST_SHOWN, as_field, as_id, as_shown, is_missing, refuse_local_time

try:
    import pyarrow
    import pyarrow.compute
except ImportError as missing:
    raise ImportError("sending a table needs pyarrow: pip install pyarrow") from missing

#: The largest body that a node takes.
LARGEST_BATCH_BYTES = 32 << 20
#: A larger table is cut into pieces that even a node with little memory can take.
PIECE_ROWS = 64_000
PIECE_BYTES = 2 << 20
#: An event gives several sightings, so a piece has fewer of those.
PIECE_EVENTS = 8000


def streams(
    rows: Any, columns: Sequence[str], ids: Collection[str] = (), ignore: Collection[str] = ()
) -> tuple[list[bytes], list[bytes]]:
    """Those columns as streams, and then with the table's other columns too, if a node is to judge any."""
    frame = _Frame(rows)
    lacking = defaulted(frame.names, columns, ignore) if ids else []
    own = [name for name in columns if name not in lacking]
    read = dict(zip(own, frame.places(own, ignore), strict=True))
    if frame.length == 0:
        return [], []
    arrays = [
        frame.read(read[name], name in ids) if name in read else pyarrow.repeat(DEFAULTS[name], frame.length)
        for name in columns
    ]
    table = judged = pyarrow.table(arrays, names=list(columns))
    for name, owner, at in frame.leaves(shown(frame.names, read.values(), ignore)):
        if shown([name], (), ignore):
            judged = judged.append_column(name, owner.show(at))
    return _streams(table), [] if judged is table else _streams(judged)


def event_streams(rows: Any, is_read: Callable[[str], bool | None]) -> list[bytes]:
    """A table of events in pieces, with each struct's fields as columns of their own."""
    arrays, names, frame = [], [], _Frame(rows)
    for name, owner, at in frame.leaves(range(len(frame.names))):
        if (read := is_read(name)) is not None:
            arrays.append(owner.read(at, False, takes_nulls=True) if read else owner.show(at))
            names.append(name)
    if not arrays:
        raise Refused("the table has none of the columns that `events` names")
    table = pyarrow.table(arrays, names=names)
    return [piece for at in range(0, table.num_rows, PIECE_EVENTS) for piece in _pieces(table.slice(at, PIECE_EVENTS))]


def _streams(table: Any) -> list[bytes]:
    """One, or several if it is too large."""
    if table.nbytes <= LARGEST_BATCH_BYTES and len(whole := _stream(table)) <= LARGEST_BATCH_BYTES:
        return [whole]
    starts = range(0, table.num_rows, PIECE_ROWS)
    return [piece for start in starts for piece in _pieces(table.slice(start, PIECE_ROWS))]


class _Frame:
    """Any table. Its columns are converted one by one, since some may hold objects that Arrow cannot take."""

    def __init__(self, rows: Any) -> None:
        pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
        self._is_pandas = pandas is not None and isinstance(rows, pandas.DataFrame)
        self._is_polars = polars is not None and isinstance(rows, polars.DataFrame)
        self._rows = rows if self._is_pandas or self._is_polars else pyarrow.table(rows)
        self.names = list(self._rows.columns if self._is_pandas or self._is_polars else self._rows.column_names)
        self.length = len(self._rows)

    def places(self, columns: Sequence[str], ignore: Collection[str]) -> list[int]:
        return places(self.names, columns, ignore)

    def leaves(self, places: Iterable[int]) -> Iterator[tuple[str, "_Frame", int]]:
        """The columns in these places, with a struct's fields instead of it: each one's name, frame and place."""
        for at in places:
            if (column := self._column(at)) is not None and pyarrow.types.is_struct(column.type):
                fields = _Frame(pyarrow.table([column], names=[str(self.names[at])]).flatten())
                yield from fields.leaves(range(len(fields.names)))
            else:
                yield str(self.names[at]), self, at

    def read(self, at: int, holds_ids: bool, takes_nulls: bool = False) -> Any:
        """A column that the input reads."""
        try:
            if (column := self._column(at)) is None:
                spell = as_id if holds_ids else as_field
                texts = (
                    None if it is None or (takes_nulls and is_missing(it)) else str(spell(it))
                    for it in self._objects(at)
                )
                return pyarrow.array(texts, pyarrow.large_string())
            if pyarrow.types.is_null(column.type) or pyarrow.types.is_date(column.type):
                return column.cast(pyarrow.large_string())
            if pyarrow.types.is_timestamp((column := _plain(column)).type) and not column.type.tz:
                refuse_local_time("its time")
            return column
        except TypeError as error:
            raise Refused(f"column {self.names[at]!r}: {error}") from None

    def show(self, at: int) -> Any:
        """One that it does not read, as far as it could say whether a row counts."""
        if (column := self._column(at)) is None:
            return pyarrow.array([as_shown(it) for it in self._objects(at)], pyarrow.large_string())
        with suppress(pyarrow.ArrowException):
            column = _plain(column)
            if pyarrow.types.is_integer(column.type) or pyarrow.types.is_timestamp(column.type):
                return column
            return pyarrow.compute.utf8_slice_codeunits(column.cast(pyarrow.large_string()), 0, LONGEST_SHOWN)
        if pyarrow.types.is_nested(column.type):
            return pyarrow.nulls(self.length, pyarrow.bool_())
        return pyarrow.array([as_shown(it) for it in column], pyarrow.large_string())

    def _column(self, at: int) -> Any:
        """None if it holds Python's objects, and Arrow would refuse or misread them."""
        if self._is_polars:
            return None if self._rows.dtypes[at].is_object() else pyarrow.table(self._rows[:, [at]]).column(0)
        if not self._is_pandas:
            return self._rows.column(at)
        with suppress(pyarrow.ArrowException, OverflowError):
            column = pyarrow.Table.from_pandas(self._rows.iloc[:, [at]], preserve_index=False).column(0)
            # Arrow gives every time the zone of the first.
            if self._rows.dtypes.iloc[at] != "object" or not pyarrow.types.is_timestamp(column.type):
                return column
        return None

    def _objects(self, at: int) -> Any:
        return self._rows.iloc[:, at] if self._is_pandas else self._rows.to_series(at)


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
            texts = column.cast(pyarrow.large_string())
            return pyarrow.compute.replace_substring_regex(texts, r"^(0)E-\d+$|^(-?\d+)\.0+$", r"\1\2")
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
