"""Finding an input's columns among those of a table, or of a row that names its fields."""

import warnings
from collections.abc import Sequence

from ._errors import Refused


def places(names: Sequence[object], columns: Sequence[str]) -> list[int]:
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
        raise Refused(f"the table lacks the columns {lacking}; it has {list(names)}")
    if ignored := [name for at, name in enumerate(names) if at not in places]:
        # The level is that of whoever called `Client.send`.
        warnings.warn(f"the table's columns {ignored} are ignored", stacklevel=6)
    return places
