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
from ._rows import ARROW, Content, encode, refuse_lazy
from ._values import SCALARS, as_field, as_id, as_shown, flattened, is_missing

#: The columns of the input that events go to.
SIGHTING = ("from", "to", "until")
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


def encode_events(rows: Any, events: Events, ignore: Collection[str], allow_ids: Collection[str]) -> Content:
    """A batch of dicts or of a table. Of a column that the mapping does not name, it has only what a node judges."""
    links, nulls = ([it] if isinstance(it, str) else list(it) for it in (events.link, events.null))
    if not links:
        raise Refused("events need a `link`, to say which of their ids are linked")
    duration = events.duration
    if isinstance(duration, timedelta):
        duration = f"{duration // timedelta(milliseconds=1)}ms"
    single = {"time": events.time, "time_unit": events.time_unit, "for": duration, "where": events.where}
    lists = {"link": links, "null": nulls, "allow_id": sorted(allow_ids), "ignore": sorted(ignore)}
    query = urlencode({**lists, **{name: it for name, it in single.items() if it is not None}}, doseq=True)
    mapping = "\n".join([*links, events.time or "", events.where or ""])

    @lru_cache(maxsize=4096)
    def is_read(name: str) -> bool | None:
        """None if it is not to be sent at all. To take a column for read that is not does no harm."""
        if re.search(rf"(?<![\w.]){re.escape(name.strip())}(?![\w:])", mapping.replace('"', ""), re.IGNORECASE):
            return True
        return False if others([name], (), ignore) else None

    if hasattr(rows, "__arrow_c_stream__"):
        from ._tables import event_streams

        pieces = tuple(Content(ARROW, body, True, query=query) for body in event_streams(rows, is_read))
        if len(pieces) == 1:
            return pieces[0]
        return Content("text/csv", encode([], SIGHTING).body, bool(pieces), pieces)
    refuse_lazy(rows)
    body = "".join(_lines(rows, is_read)).encode()
    return Content("application/x-ndjson", body, bool(body), query=query)


def _lines(rows: Iterable[Any], is_read: Callable[[str], bool | None]) -> Iterator[str]:
    for number, row in enumerate(rows, 1):
        event = row._asdict() if hasattr(row, "_asdict") else row
        if not isinstance(event, Mapping):
            raise Refused(f"event {number} must be a dict, not a {type(row).__name__}")
        try:
            fields = {
                name: _spelled(value) if read else as_shown(value)
                for name, value in flattened(event)
                if (read := is_read(name)) is not None
            }
            yield _to_json(fields) + "\n"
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
    return str(value) if kind == "M" else value.item() if kind in ("b", "f") else as_id(value)
