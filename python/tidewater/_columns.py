"""Finding an input's columns among those of a table, or of a row that names its fields."""

import warnings
from collections.abc import Collection, Sequence

from ._errors import Refused

#: What each row of a table has in such a column, if the table says nothing else.
DEFAULTS = {"delta": 1, "value": True}


def places(names: Sequence[object], columns: Sequence[str], ignore: Collection[str]) -> list[int]:
    """Where each of the `columns` is among the `names`. Case and spaces matter only in a tie."""
    places, lacking = [], []
    for column in columns:
        alike = [at for at, name in enumerate(names) if str(name).strip().lower() == column.lower()]
        found = [at for at in alike if names[at] == column] or alike
        if len(found) > 1:
            raise Refused(f"the table has more than one column {column!r}")
        places += found
        lacking += [] if found else [column]
    if lacking:
        advice = "; add it, or name the table's other columns in `ignore`" if set(lacking) < set(DEFAULTS) else ""
        raise Refused(f"the table lacks the columns {lacking}; it has {list(names)}{advice}")
    if ignored := [names[at] for at in others(names, places, ignore)]:
        # The level is that of whoever called `Client.send`.
        warnings.warn(f"the table's columns {ignored} are ignored", stacklevel=6)
    return places


def others(names: Sequence[object], read: Collection[int], ignore: Collection[str]) -> list[int]:
    """The places of the columns that are not `read`, and that the user has not said to `ignore`."""
    vouched = {_plain(name) for name in ignore}
    # A struct's name stands for its fields.
    prefixes = tuple("" if name == "*" else f"{name}." for name in vouched)
    return [at for at, name in enumerate(names) if at not in read and not f"{_plain(name)}.".startswith(prefixes)]


def shown(names: Sequence[object], read: Collection[int], ignore: Collection[str]) -> list[int]:
    """Those of the `others` that a node judges. In Python an argument gives the epoch, so no column can be meant to."""
    taken = {"epoch", *(_plain(names[at]) for at in read)}
    return [at for at in others(names, read, ignore) if _plain(names[at]) not in taken]


def defaulted(names: Sequence[object], columns: Sequence[str], ignore: Collection[str]) -> list[str]:
    """The `columns` that a table lacks, and that get their default, since it has no other that could stand for them."""
    found, wanted = [_plain(name) for name in names], {_plain(name) for name in columns}
    if others(names, [at for at, name in enumerate(found) if name in wanted], ignore):
        return []
    return [name for name in columns if name in DEFAULTS and name not in found]


def _plain(name: object) -> str:
    return str(name).strip().lower()
