"""A table with a key, as rows of the input ``keyed_links``. Keys and versions are those that ``load --key`` gives."""

import dataclasses
import hashlib
import itertools
import re
import secrets
import time
import warnings
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any
from urllib.parse import urlencode

from ._columns import others, places, shown
from ._errors import Refused, Rejected
from ._failover import Nodes
from ._pieces import check
from ._rows import encode, is_table, refuse_lazy
from ._sources import may_repeat
from ._values import as_id, is_missing

KEYED_LINKS = "keyed_links"
KEYED_COLUMNS = ("source", "key", "version", "op", "from", "to", "until")
#: What every row has in such a column, if the table lacks it.
OPTIONAL = {"op": "link", "until": ""}
#: A version's digits are those of its era, and then so many for its row.
ROW_DIGITS = 16
#: How a date and a time of day begin, and how `load` spells those of a column of times in a key.
TIME = re.compile(r"....-..-..[T ]..:")
LOADED_TIME = re.compile(r"....-..-..T..:..:..(\.(...){0,2}(?!000)...)?Z")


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


@dataclasses.dataclass(frozen=True)
class Keying:
    """How a table's rows get their source, key and version."""

    source: str
    key: Sequence[str]
    #: The name of a column, or else an era, which is 0 until it has been taken.
    version: str | int
    ignore: Collection[str]

    def rows(self, rows: Any) -> Any:
        """The same rows with the input's columns, and with the others that a node is to judge."""
        if is_table(rows):
            return self._table(rows)
        return list(self._dicts(rows))

    def claim_times(self, nodes: Nodes, rows: Any, replace: bool) -> None:
        """Fails if the keys spell times otherwise than those that `load` has taken from a column of times."""

        def parts(name: str) -> Iterator[str]:
            one = dataclasses.replace(self, key=[name], ignore=["*"])
            return map(str, one._table(rows)["key"] if is_table(rows) else (it["key"] for it in one._dicts(rows)))

        def claimed(last: str) -> str:
            if last == "typed" and not replace:
                raise Refused(
                    f"the source {self.source!r} has keys from a column of times; write those like "
                    "2026-03-01T12:00:00Z, or send the whole table with `replace`"
                )
            return "text"

        # A column whose first cell is no time is passed over.
        times = (it for name in self.key for it in itertools.takewhile(TIME.match, parts(name)))
        if not all(map(LOADED_TIME.fullmatch, times)):
            Note(nodes, "key-times", self.source).update(claimed)

    def checked(self, nodes: Nodes, rows: Any, allow_ids: Collection[str]) -> "Keying":
        """Has a node judge each part of the rows' keys, and then takes an era, unless a column gives the versions."""

        def judge(rows: Any) -> None:
            with warnings.catch_warnings():
                warnings.simplefilter("ignore")
                content = encode(rows, KEYED_COLUMNS, ("from", "to"), self.ignore, allow_ids)
            check(nodes, KEYED_LINKS, content.shown or content.pieces or [content])

        for name in self.key if self.key[1:] else ():
            try:
                judge(self._deletions(rows, name, "0" if {"", "*"} & {*allow_ids} else ""))
            except Refused as error:
                blank = "it is empty or missing; if an empty text is a real part of the key, give `allow_ids=['']`"
                cause = str(error).replace("column `op`: `delete` needs a key", blank)
                raise Refused(f"in the key's column {name!r}: {cause}") from error
        if isinstance(self.version, str):
            return self
        era = Note(nodes, "era", self.source)
        # A source's first era bars versions from it, so rows that are refused must not take that.
        if not era.get():
            judge(self.rows(rows))
        return dataclasses.replace(self, version=int(era.update(_next_era).partition(" ")[0]))

    def _deletions(self, rows: Any, name: str, blank: str) -> Any:
        """A table whose keys are that one column, or rows such as its own. An empty part is given as `blank`."""
        rest = {"source": self.source, "version": 0, "op": "delete", "from": "", "to": "", "until": ""}
        if not is_table(rows):
            parts = (it["key"] for it in dataclasses.replace(self, key=[name], ignore=["*"])._dicts(rows))
            return [rest | {"key": part or blank} for part in parts]
        import pyarrow as pa
        import pyarrow.compute as pc

        keys = dataclasses.replace(self, key=[name], ignore=["*"])._table(rows)["key"]
        if pa.types.is_string(keys.type) or pa.types.is_large_string(keys.type):
            keys = pc.replace_substring_regex(keys, "^$", blank)
        return pa.table({"key": keys} | {name: pa.repeat(it, len(keys)) for name, it in rest.items()})

    def remember(self, nodes: Nodes) -> None:
        """Have other keys refused for this source from now on."""
        Note(nodes, "key", self.source).update(lambda _: _spelled(self.key))

    def floor(self) -> tuple[object, ...]:
        """The row that removes those of all earlier eras."""
        return (self.source, "", f"{self.version}{0:0{ROW_DIGITS}}", "floor", "", "", "")

    def _places(self, names: Sequence[Any]) -> tuple[dict[str, int], list[int]]:
        """Where each column is that is read, and where those are that are judged."""
        present = {str(names[at]).strip().lower() for at in others(names, (), self.ignore)}
        # `*` stands only for columns that are not read.
        named = {str(names[at]).strip().lower() for at in others(names, (), {*self.ignore} - {"*"})}
        wanted = ["from", "to", *(it for it in OPTIONAL if it in named), *self.key]
        wanted += [self.version] if isinstance(self.version, str) else []
        read = dict(zip(wanted, places(names, wanted, ["*"]), strict=True))
        if "version" in present and isinstance(self.version, int) and "version" not in map(str.lower, self.key):
            raise Refused("the rows have a `version`, but would count in their order; give `version`, or `ignore` it")
        if "sum" in present and "sum" not in map(str.lower, read):
            raise Refused("a row whose `sum` is not above zero would be linked; leave those out, and `ignore` it")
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
        leaves = (it for it in frame.leaves(judged) if shown([it[0]], (), self.ignore))
        return pa.table(columns | {name: owner.show(at) for name, owner, at in leaves})


def _spelled(key: Sequence[str]) -> str:
    return ",".join(it.strip().lower() for it in key)[:64]


def _next_era(last: str) -> str:
    """It is no less than the time in microseconds, since an earlier release's export has versions, but no era."""
    return f"{max(time.time_ns() // 1000, int(last.partition(' ')[0] or 0) + 1)} {secrets.token_hex(8)}"


def whole(rows: Any, replace: bool) -> Any:
    """The rows, as a list or a table. Only their length can show that an earlier call has used none of them up."""
    refuse_lazy(rows)
    try:
        length = len(rows)
    except TypeError:
        raise Refused(f"a {type(rows).__name__} may give its rows only once; send a list or a table") from None
    if not may_repeat(rows):
        if is_table(rows):
            import pyarrow as pa

            rows = pa.table(rows)
        else:
            rows = list(rows)
        if len(rows) != length or not length:
            raise Refused(f"it gave {len(rows)} of {length} rows, so it may be used up; send a list or a table")
    if replace and not length:
        raise Refused("with no rows, `replace` would remove every key; if you mean that, send one `delete`")
    return rows


def keying(
    nodes: Nodes, source: str, key: str | Sequence[str], version: str | None, replace: bool, ignore: Collection[str]
) -> Keying:
    """Fails if the source has been loaded in another way."""
    era, names = Note(nodes, "era", source), [key] if isinstance(key, str) else list(key)
    if not names:
        raise ValueError("`key` must name a column")
    if not replace and (last := Note(nodes, "key", source).get()) not in ("", _spelled(names)):
        raise Refused(f"the source {source!r} has the key `{last}`; give that, or send the whole table with `replace`")
    if version is None:
        return Keying(source, names, 0, ignore)
    if replace:
        raise ValueError("`replace` needs versions of its own, so leave out `version`")
    if era.get():
        raise Refused(
            f"the source {source!r} has been loaded with no versions of its own, and those rows would win over "
            "these; leave out `version`, or give another `source`"
        )
    return Keying(source, names, version, ignore)
