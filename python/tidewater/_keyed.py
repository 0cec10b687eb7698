"""A table with a key, as rows of the input ``keyed_links``. Keys and versions are those that ``load --key`` gives."""

import hashlib
import secrets
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence, Sized
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlencode

from ._columns import others, places, shown
from ._errors import Refused, Rejected
from ._failover import Nodes
from ._rows import refuse_lazy
from ._values import as_id, is_missing

KEYED_LINKS = "keyed_links"
KEYED_COLUMNS = ("source", "key", "version", "op", "from", "to", "until")
#: What every row has in such a column, if the table lacks it.
OPTIONAL = {"op": "link", "until": ""}
#: A version's digits are those of its era, and then so many for its row.
ROW_DIGITS = 16


class Note:
    """The bookmark that holds a source's era, or the names of its key."""

    def __init__(self, nodes: Nodes, what: str, source: str) -> None:
        self._nodes = nodes
        self._name = f"{what}-{hashlib.sha256(source.encode()).hexdigest()[:32]}@{KEYED_LINKS}"

    def get(self) -> str:
        return self._read()[1]

    def update(self, change: Callable[[str], str]) -> str:
        """Replace the value with what `change` makes of it, and return that."""
        while True:
            version, old, deletions = self._read()
            if (value := change(old)) == old:
                return value
            query = {"name": self._name, "version": version + 1, "value": value}
            query |= {} if deletions is None or version else {"deletions": deletions}
            try:
                self._nodes.request("POST", f"/v1/bookmarks?{urlencode(query)}")
            except Rejected as error:
                if error.code != "conflict":
                    raise
            else:
                return value

    def _read(self) -> tuple[int, str, int | None]:
        page = self._nodes.request("GET", f"/v1/bookmarks?{urlencode({'prefix': self._name})}").json()
        found = ((it["version"], it["value"]) for it in page["bookmarks"] if it["name"] == self._name)
        version, value = next(found, (0, ""))
        return version, value, page.get("deletions")


@dataclass(frozen=True)
class Keying:
    """How a table's rows get their source, key and version."""

    source: str
    key: Sequence[str]
    #: The name of a column, or else an era.
    version: str | int
    ignore: Collection[str]

    def rows(self, rows: Any) -> Any:
        """The same rows with the input's columns, and with the others that a node is to judge."""
        if hasattr(rows, "__arrow_c_stream__"):
            return self._table(rows)
        return list(self._dicts(rows))

    def remember(self, nodes: Nodes) -> None:
        """Have other keys refused for this source from now on."""
        Note(nodes, "key", self.source).update(lambda _: _spelled(self.key))

    def floor(self) -> tuple[object, ...]:
        """The row that removes those of all earlier eras."""
        return (self.source, "", f"{self.version}{0:0{ROW_DIGITS}}", "floor", "", "", "")

    def _places(self, names: Sequence[Any]) -> tuple[dict[str, int], list[int]]:
        """Where each column is that is read, and where those are that are judged."""
        present = {str(names[at]).strip().lower() for at in others(names, (), self.ignore)}
        wanted = ["from", "to", *(it for it in OPTIONAL if it in present), *self.key]
        wanted += [self.version] if isinstance(self.version, str) else []
        read = dict(zip(wanted, places(names, wanted, ["*"]), strict=True))
        if "version" in present and isinstance(self.version, int) and "version" not in map(str.lower, self.key):
            raise Refused('the rows have a `version`, but would count in their order; give `version`, or `ignore` it')
        judged = shown(names, read.values(), self.ignore)
        return read, [at for at in judged if str(names[at]).strip().lower() not in KEYED_COLUMNS]

    def _dicts(self, rows: Iterable[Any]) -> Iterator[dict[str, object]]:
        known: dict[tuple[Any, ...], tuple[dict[str, int], list[int]]] = {}
        for number, row in enumerate(rows):
            if not isinstance(row, Mapping):
                raise Refused(f"row {number + 1} must be a dict, not a {type(row).__name__}")
            names, values = tuple(row), list(row.values())
            if names not in known:
                known[names] = self._places(names)
            read, judged = known[names]
            try:
                parts = [str(as_id(values[read[it]])) for it in self.key]
            except TypeError as error:
                raise Refused(f"row {number + 1}: its key: {error}") from None
            own = {it: values[read[it]] for it in ("from", "to", *OPTIONAL) if it in read}
            key = ",".join(it.replace("\\", "\\\\").replace(",", "\\,") for it in parts) if parts[1:] else parts[0]
            by_column = isinstance(self.version, str)
            version = values[read[str(self.version)]] if by_column else f"{self.version}{number:0{ROW_DIGITS}}"
            yield (
                {"source": self.source, "key": key, "version": version, **OPTIONAL}
                | {name: "" if it is None or is_missing(it) else it for name, it in own.items()}
                | {names[at]: values[at] for at in judged}
            )

    def _table(self, rows: Any) -> Any:
        import pyarrow as pa
        import pyarrow.compute as pc

        from ._tables import _Frame

        frame = _Frame(rows)
        read, judged = self._places(frame.names)

        def text(name: str) -> Any:
            column = frame.read(read[name], True)
            if pa.types.is_floating(column.type) or pa.types.is_temporal(column.type):
                raise Refused(f"column {name!r}: a key must be text or a whole number, not a {column.type}")
            return pc.replace_substring_regex(column.cast(pa.string()), r"([\\,])", r"\\\1")

        columns = {"source": pa.repeat(self.source, frame.length)}
        # A null in any part leaves the row with no key, which a node refuses.
        is_single = len(self.key) == 1
        columns["key"] = (
            frame.read(read[self.key[0]], True) if is_single else pc.binary_join_element_wise(*map(text, self.key), ",")
        )
        if isinstance(self.version, str):
            columns["version"] = frame.read(read[self.version], False)
        else:
            numbers = pc.cumulative_sum(pa.repeat(1, frame.length), start=-1).cast(pa.string())
            padded = pc.utf8_lpad(numbers, ROW_DIGITS, "0")
            columns["version"] = pc.binary_join_element_wise(str(self.version), padded, "")
        for name in KEYED_COLUMNS[3:]:
            is_read = name in read
            columns[name] = (
                frame.read(read[name], name not in OPTIONAL, takes_nulls=True)
                if is_read
                else pa.repeat(OPTIONAL[name], frame.length)
            )
        return pa.table(columns | {str(frame.names[at]): frame.show(at) for at in judged})


def _spelled(key: Sequence[str]) -> str:
    return ",".join(it.strip().lower() for it in key)[:64]


def _next_era(last: str) -> str:
    """It is no less than the time in microseconds, since an export takes no bookmark to a new cluster."""
    return f"{max(time.time_ns() // 1000, int(last.partition(' ')[0] or 0) + 1)} {secrets.token_hex(8)}"


def refuse_unsafe(rows: object, replace: bool) -> None:
    """A second call would find some rows used up. With none, `replace` would remove every key."""
    refuse_lazy(rows)
    if not isinstance(rows, Sized):
        raise Refused(f"a {type(rows).__name__} may give its rows only once; send a list or a table")
    if replace and not len(rows):
        raise Refused("with no rows, `replace` would remove every key; if you mean that, send one `delete`")


def keying(
    nodes: Nodes, source: str, key: str | Sequence[str], version: str | None, replace: bool, ignore: Collection[str]
) -> Keying:
    """Takes an era, unless a column gives the versions."""
    era, names = Note(nodes, "era", source), [key] if isinstance(key, str) else list(key)
    if not names:
        raise ValueError("`key` must name a column")
    if not replace and (last := Note(nodes, "key", source).get()) not in ("", _spelled(names)):
        raise Refused(f"the source {source!r} has the key `{last}`; give that, or send the whole table with `replace`")
    if version is None:
        return Keying(source, names, int(era.update(_next_era).partition(" ")[0]), ignore)
    if replace:
        raise ValueError("`replace` needs versions of its own, so leave out `version`")
    if era.get():
        raise Refused(
            f"the source {source!r} has been loaded with no versions of its own, and those rows would win over "
            "these; leave out `version`, or give another `source`"
        )
    return Keying(source, names, version, ignore)
