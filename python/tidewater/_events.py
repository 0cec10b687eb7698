"""Events as they are. A node maps them to sightings, by the same code as the command `load`."""

import json
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import date, timedelta
from decimal import Decimal
from functools import lru_cache
from typing import Any
from urllib.parse import urlencode

from ._columns import others
from ._errors import Refused
from ._rows import ARROW, Content, encode, is_table, refuse_lazy
from ._values import SCALARS, as_field, as_id, as_shown, is_missing

#: The columns of the input that events go to.
SIGHTING = ("from", "to", "until")
_NAME = r'"(?:[^"]|"")*"|[^\W\d][\w$]*'
#: A condition's comments, its texts with any type before them, and its numbers. The group has any other words.
_WORDS = re.compile(
    rf"--[^\n]*|/\*.*?\*/|(?:\b(?:date|timestamp|timestamptz|text)\s*)?'(?:[^']|'')*'|\d[\w.]*"
    rf"|((?:{_NAME})(?:\s*\.\s*(?:{_NAME}))*)",
    re.IGNORECASE | re.DOTALL,
)
_KEYWORDS = {"and", "or", "not", "is", "null", "in", "between", "true", "false"}
_to_json = json.JSONEncoder(allow_nan=False, check_circular=False).encode


@dataclass(frozen=True)
class Events:
    """How events become sightings. The fields are the options of ``tidewater load``, and `duration` is ``--for``."""

    link: str | Sequence[str]
    time: str | None = None
    duration: str | timedelta | None = None
    where: str | None = None
    null: str | Sequence[str] = ()
    time_unit: str | None = None
    may_lack: str | Sequence[str] = ()
    skip_bad_ids: bool = False


def encode_events(rows: Any, events: Events, ignore: Collection[str], allow_ids: Collection[str]) -> Content:
    """A batch of dicts or of a table. Of a column that the mapping does not name, it has only what a node judges."""
    links, nulls, may_lack = (
        [it] if isinstance(it, str) else list(it) for it in (events.link, events.null, events.may_lack)
    )
    if not links:
        raise Refused("events need a `link`, to say which of their ids are linked")
    duration = events.duration
    if isinstance(duration, timedelta):
        duration = f"{duration // timedelta(milliseconds=1)}ms"
    single = {"time": events.time, "time_unit": events.time_unit, "for": duration, "where": events.where}
    single["skip_bad_ids"] = "true" if events.skip_bad_ids else None
    lists = {
        "link": links,
        "null": nulls,
        "may_lack": may_lack,
        "allow_id": sorted(allow_ids),
        "ignore": sorted(ignore),
    }
    query = urlencode({**lists, **{name: it for name, it in single.items() if it is not None}}, doseq=True)
    fields = {it.strip().lower() for it in _named_fields(links, events)}
    if both := sorted(fields & {it.strip().lower() for it in ignore}):
        raise Refused(f"`ignore` keeps {both} from being sent, but `events` reads that")
    parents = {it[:at] for it in fields for at, letter in enumerate(it) if letter == "."}

    @lru_cache(maxsize=4096)
    def is_read(name: str) -> bool | None:
        """None if it is not to be sent at all."""
        return name.strip().lower() in fields or (False if others([name], (), ignore) else None)

    if is_table(rows):
        from ._tables import event_streams

        pieces = tuple(Content(ARROW, body, True, query=query) for body in event_streams(rows, is_read))
        if len(pieces) == 1:
            return pieces[0]
        return Content("text/csv", encode([], SIGHTING).body, bool(pieces), pieces)
    refuse_lazy(rows)
    body = "".join(_lines(rows, is_read, parents)).encode()
    return Content("application/x-ndjson", body, bool(body), query=query)


def _named_fields(links: Sequence[str], events: Events) -> Iterator[str]:
    for link in links:
        yield from (re.sub(r"^\s*[\w-]+:", "", it) for it in re.split("[=,]", link))
    yield from [events.time] if events.time else []
    for name in filter(None, _WORDS.findall(events.where or "")):
        if name.lower() not in _KEYWORDS:
            yield ".".join(it[1:-1].replace('""', '"') if it[0] == '"' else it for it in re.findall(_NAME, name))


def _lines(rows: Iterable[Any], is_read: Callable[[str], bool | None], parents: Collection[str]) -> Iterator[str]:
    def add(fields: dict[str, object], event: Mapping[Any, Any], prefix: str) -> dict[str, object]:
        """A node judges the shape of what the mapping names, so that is kept, but nothing of what it holds."""
        for key, value in event.items():
            name, is_plain = f"{prefix}{key}", type(value) in SCALARS
            if read := is_read(name):
                is_nested = not is_plain and isinstance(value, Collection) and not isinstance(value, (str, bytes))
                fields[name] = {} if is_nested else _spelled(value)
            if not is_plain and isinstance(value, Mapping):
                add(fields, value, f"{name}.")
            elif not read and name.lower() in parents:
                is_null = not len(value) if isinstance(value, Collection) else value is None or is_missing(value)
                fields[name] = None if is_null else [0]
            elif read is False:
                fields[name] = as_shown(value)
        return fields

    for number, row in enumerate(rows, 1):
        event = row._asdict() if hasattr(row, "_asdict") else row
        if not isinstance(event, Mapping):
            raise Refused(f"event {number} must be a dict, not a {type(row).__name__}")
        try:
            yield _to_json(add({}, event, "")) + "\n"
        except (TypeError, ValueError) as error:
            raise Refused(f"event {number}: {error}") from None


def _spelled(value: Any) -> object:
    """A float stays one, so that a node can refuse it as an id."""
    if type(value) in SCALARS:
        return value
    value = value.as_py() if hasattr(value, "as_py") else value
    if value is None or (not isinstance(value, Collection) and is_missing(value)):
        return None
    as_field(value)
    if isinstance(value, (bool, float)):
        return value
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Decimal) and value != value.to_integral_value():
        return float(value)
    kind = getattr(getattr(value, "dtype", None), "kind", "")
    if kind == "f":
        # Widened as a number, a float32 of 0.7 would be less than 0.7.
        return float(str(value))
    return str(value) if kind == "M" else bool(value) if kind == "b" else as_id(value)
