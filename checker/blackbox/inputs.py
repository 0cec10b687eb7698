"""How each input is written as CSV. In the record, a row of any input is three numbers."""

from datetime import UTC, datetime, timedelta

from .record import Row

HEADERS = {
    "links": "from,to,delta",
    "sightings": "from,to,until",
    "unlinks": "from,to",
    "flags": "account,value",
    "ignored": "account,value",
    "hub_limits": "kind,max_degree",
}
_1970, _MILLISECOND = datetime(1970, 1, 1, tzinfo=UTC), timedelta(milliseconds=1)


def line(name: str, row: Row) -> str:
    a, b, last = row
    if name == "sightings":
        return f"{a},{b},{time_as_text(last)}"
    if name in ("flags", "ignored"):
        return f"{a},{'true' if last else 'false'}"
    return {"links": f"{a},{b},{last}", "unlinks": f"{a},{b}", "hub_limits": f"*,{last}"}[name]


def time_as_text(milliseconds: int) -> str:
    time = _1970 + milliseconds * _MILLISECOND
    return time.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def milliseconds(text: str) -> int:
    return (datetime.fromisoformat(text) - _1970) // _MILLISECOND
