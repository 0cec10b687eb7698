"""Which of Python's values may be sent, and as what.

Anything can be turned into text, and a cluster with text ids takes any text for an account. So `nan`,
`None` or a rounded float would each become an id that strangers share.
"""

import operator
import time
from collections.abc import Collection, Iterator, Mapping
from datetime import datetime
from decimal import Decimal
from enum import Enum
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network
from typing import Any
from uuid import UUID

#: How many characters a node is shown of a field that it does not read.
LONGEST_SHOWN = 40
#: JSON takes these as they are. Asking for a type is far quicker than asking what a value can do.
SCALARS = frozenset({str, int, bool, type(None)})


def as_id(value: Any) -> int | str:
    """An account's id. Raises `TypeError` for a value that does not spell one exactly."""
    if isinstance(value, str):
        # Even the member of an enumeration stands for its text, and not for its name.
        return str.__str__(value)
    if hasattr(value, "__index__") and not isinstance(value, bool):
        return operator.index(value)
    if isinstance(value, (UUID, IPv4Address, IPv6Address, IPv4Network, IPv6Network)):
        return str(value)
    if isinstance(value, Decimal) and value.is_finite() and value == int(value):
        return int(value)
    if hasattr(value, "as_py"):
        return as_id(value.as_py())
    if value is None or is_missing(value):
        raise TypeError(f"an id is missing: it is {value!r}")
    raise TypeError(f"an id must be a string or a whole number, not the {type(value).__name__} {value!r}")


def as_field(value: Any) -> object:
    """Any other field of a row. Raises `TypeError` for a value whose text would only describe it."""
    if value is None or isinstance(value, (str, int)):
        return value
    if hasattr(value, "as_py"):
        return as_field(value.as_py())
    if isinstance(value, Collection):
        raise TypeError(f"a {type(value).__name__} cannot be sent; give text instead")
    if is_missing(value):
        raise TypeError(f"a value is missing: it is {value!r}")
    if type(value).__name__ == "datetime64" or (isinstance(value, datetime) and value.utcoffset() is None):
        refuse_local_time(f"the time {value}")
    return value


def as_shown(value: Any) -> str:
    """A field that is not read, as far as it could say whether its row counts."""
    value = value.as_py() if hasattr(value, "as_py") else value
    if isinstance(value, (bytes, bytearray, memoryview)):
        # MySQL's `BIT(1)` comes as a byte, and CSV may have no zero byte.
        start = bytes(value)[:LONGEST_SHOWN]
        return str(start[0]) if start in (b"\0", b"\1") else start.decode(errors="replace").replace("\0", " ")
    if value is None or (isinstance(value, Collection) and not isinstance(value, str)) or is_missing(value):
        return ""
    return str(value.value if isinstance(value, Enum) else value)[:LONGEST_SHOWN]


def flattened(row: Mapping[Any, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    """Its fields, with those of a nested dict named as in ``device.id``."""
    for key, value in row.items():
        if type(value) not in SCALARS and isinstance(value, Mapping):
            yield from flattened(value, f"{prefix}{key}.")
        else:
            yield f"{prefix}{key}", value


def refuse_local_time(what: str) -> None:
    """A time with no zone is local to Python, and UTC to a node. Raises `TypeError` unless those are the same."""
    if time.timezone or time.altzone:
        raise TypeError(
            f"{what} has no zone, so it could be local time or UTC; give it one, as `astimezone()` "
            'does for local time, and `tz_localize("UTC")` for a column in UTC'
        )


def is_missing(value: Any) -> bool:
    """NaN and NaT differ from themselves, and pandas' NA will not say."""
    try:
        return bool(value != value)
    except TypeError:
        return True
